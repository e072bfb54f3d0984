"""As `s3_made_up_etag_of_parts_fails_job`. A job that fails must at least name the object, this cause and the
cure."""

from cases.s3 import s3_made_up_etag_of_parts_fails_job


def show(control):
    return s3_made_up_etag_of_parts_fails_job.show(control, may_refuse=True)
