"""As `s3_lasting_damage_in_parts_commits`, but MinIO says that it encrypts the object with its own key
(SSE-S3). Its ETag is then still made of the parts' MD5s, and shows the damage, so the job must fail. In the
control, the same damaged object is not encrypted."""

from cases.s3 import s3_lasting_damage_commits


def show(control):
    return s3_lasting_damage_commits.show(False, in_parts=True, encryption=None if control else "AES256")
