"""As `renamed_folder_mixes_copies`, but the input root lies inside the folder that is renamed."""

from cases.input import renamed_folder_mixes_copies


def show(control):
    return renamed_folder_mixes_copies.show(control, root="current/in")
