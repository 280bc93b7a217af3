"""Checks a record against promises.md."""
