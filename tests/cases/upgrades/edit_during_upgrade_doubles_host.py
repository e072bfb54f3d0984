"""As `raised-edit-doubles-host`, but the edit is copied to folders that 0.6.0 left, with no `sync`."""

from cases.membership import raised_edit_doubles_host


def show(control):
    return raised_edit_doubles_host.show(control, unsynced=True, upgraded=True)
