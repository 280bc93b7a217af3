"""The catalog: groups, names, attributes and listings."""
