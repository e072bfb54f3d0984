"""As `object_dodges_every_listing`, beside more objects than one page of a listing has."""

from cases.connectors import object_dodges_every_listing


def show(control):
    return object_dodges_every_listing.show(control, many=True)
