"""Quotas and shares: what is refused, and what must not be."""
