"""What scientists use today, doing the same campaign with the same C kernels."""
