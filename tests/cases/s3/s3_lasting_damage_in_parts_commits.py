"""As `s3_lasting_damage_commits`, but the object was uploaded in parts, so its ETag is not its MD5."""

from cases.s3 import s3_lasting_damage_commits


def show(control):
    return s3_lasting_damage_commits.show(control, in_parts=True)
