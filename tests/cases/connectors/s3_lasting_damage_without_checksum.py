"""As `s3_lasting_damage_commits`, but the server says that a KMS key encrypts the object, so that
its ETag need not be its MD5. Nothing can show the damage then, so a job that commits must have the bytes
that were served, and say that the object went unchecked."""

from cases.connectors import s3_lasting_damage_commits


def show(control):
    return s3_lasting_damage_commits.show(control, encryption="aws:kms", may_go_unchecked=True)
