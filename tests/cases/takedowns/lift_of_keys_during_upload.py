"""As `lift_during_upload_commits_half`, but the takedown lists keys, which the leader forgets at a lift."""

from cases.takedowns import lift_during_upload_commits_half


def show(control):
    return lift_during_upload_commits_half.show(control, by_keys=True)
