"""Measurements of the pool that are not a campaign."""
