"""As `file_dodges_every_walk`, but what moves is a symbolic link to the file's folder."""

from cases.input import file_dodges_every_walk


def show(control):
    return file_dodges_every_walk.show(control, linked=True)
