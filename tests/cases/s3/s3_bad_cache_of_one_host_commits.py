"""As `s3_bad_cached_range_commits`, but only one host's cache is bad."""

from cases.s3 import s3_bad_cached_range_commits


def show(control):
    return s3_bad_cached_range_commits.show(control, by_host=True)
