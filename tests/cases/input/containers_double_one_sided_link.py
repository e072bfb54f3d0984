"""As `containers-double-one-linked-file`, but one node has the file itself, and another a symbolic link."""

from pathlib import Path

from cases.input import containers_double_one_linked_file


def show(control):
    return containers_double_one_linked_file.show(control, Path.symlink_to)
