"""Only three machines of five can reach the store. They must do the whole export."""

from cases.exports import s3_export_lands_in_other_store


def show(control):
    return s3_export_lands_in_other_store.show(True, cut_off=not control)
