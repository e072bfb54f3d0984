"""As `switched_link_commits_two_nights`, but one machine has a copy of its own, where the link stays."""

from cases.input import switched_link_commits_two_nights


def show(control):
    return switched_link_commits_two_nights.show(control, has_copy=True)
