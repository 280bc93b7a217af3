"""Views, spilled memory and the memory budget, as programs meet them."""
