"""Backups, restores and other housekeeping."""
