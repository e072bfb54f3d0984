"""As `s3_etag_that_is_no_md5_fails_job`, but the object is put in one piece, without its MD5."""

from cases.s3 import s3_etag_that_is_no_md5_fails_job


def show(control):
    return s3_etag_that_is_no_md5_fails_job.show(control, whole=True)
