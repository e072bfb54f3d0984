"""As `rejecting_cut_fails_upload`, but another job waits for the table."""

from cases.uploads import rejecting_cut_fails_upload


def show(control):
    return rejecting_cut_fails_upload.show(control, job_waits=True)
