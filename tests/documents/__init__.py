"""The documents' snippets, links and promises."""
