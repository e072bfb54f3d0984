"""As `object_dodges_every_listing`, beside more objects than one page of a listing has. They are too few to
make the job list one prefix at a time, so the object gets no chance to move."""

from cases.s3 import object_dodges_every_listing


def show(control):
    return object_dodges_every_listing.show(control, pages=1)
