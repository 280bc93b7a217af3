"""Bad input, and what one user can do to another."""
