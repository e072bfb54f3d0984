"""As `s3_lasting_damage_commits`, but the server says that a KMS key encrypts the object, so that
its ETag need not be its MD5."""

from cases.s3 import s3_lasting_damage_commits


def show(control):
    return s3_lasting_damage_commits.show(control, encryption="aws:kms")
