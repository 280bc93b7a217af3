"""What the users run. Each program checks all that it reads against the reference."""
