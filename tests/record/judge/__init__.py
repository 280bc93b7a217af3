"""Checks a record against promises.toml."""
