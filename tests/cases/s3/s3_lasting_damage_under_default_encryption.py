"""As `s3_lasting_damage_commits`, but the server says that it encrypts objects, as AWS does."""

from cases.s3 import s3_lasting_damage_commits


def show(control):
    return s3_lasting_damage_commits.show(control, encryption="AES256")
