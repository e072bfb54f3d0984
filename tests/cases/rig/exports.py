"""Exports that nodes write."""

from pathlib import Path


def exported_text(folder):
    return b"".join(part.read_bytes() for part in sorted(Path(folder).glob("part-*")))


def asks_for_root(status, said):
    """Whether an export has failed clearly, since nothing proves which storage is meant."""
    return status == 1 and "prefixsort output-root set" in said
