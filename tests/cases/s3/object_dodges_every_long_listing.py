"""As `object_dodges_every_listing`, beside so many skipped objects that the job lists prefix by prefix."""

from cases.s3 import object_dodges_every_listing


def show(control):
    return object_dodges_every_listing.show(control, pages=2, must_move=True)
