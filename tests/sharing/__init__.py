"""Clones: what they share, who may make them, and who pays."""
