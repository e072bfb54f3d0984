"""Faults on real processes under load, and a check of what the clients saw. See README.md."""
