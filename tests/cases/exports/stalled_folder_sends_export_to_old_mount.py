"""Two machines of five have an old mount, and the real file server stalls for 70 s."""

from cases.exports import full_folder_sends_export_to_old_mount


def show(control):
    return full_folder_sends_export_to_old_mount.show(control, stalled=True)
