"""As `paused_client_loses_upload`, but the leader changes during the pause."""

from cases.uploads import paused_client_loses_upload


def show(control):
    return paused_client_loses_upload.show(control, new_leader=True)
