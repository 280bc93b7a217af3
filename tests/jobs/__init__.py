"""Teams, steps and `saltpan run`."""
