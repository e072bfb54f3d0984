"""As `s3_lasting_damage_without_checksum`. A job that commits must at least have the bytes that were served,
and say that the object went unchecked."""

from cases.s3 import s3_lasting_damage_commits


def show(control):
    return s3_lasting_damage_commits.show(control, encryption="aws:kms", may_go_unchecked=True)
