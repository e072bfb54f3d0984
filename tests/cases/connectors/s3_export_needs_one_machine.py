"""Only one machine can reach the store. It must do the whole export."""

from cases.connectors import s3_export_lands_in_other_store


def show(control):
    return s3_export_lands_in_other_store.show(True, alone=not control)
