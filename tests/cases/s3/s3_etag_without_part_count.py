"""As lakeFS does, the server gives an object that was uploaded in parts their ETag, less its "-N". The object
is sound, so the job must commit. In the control, the ETag has its count."""

from s3_stand_in import hash_of_parts

from cases.rig.one_object import PART_SIZES, TEXT, OneObject


def show(control):
    tag = hash_of_parts(TEXT, PART_SIZES).hex() + ("-2" if control else "")
    table = OneObject().submit(TEXT, {"ETag": f'"{tag}"'})
    return table != TEXT, "it committed" if table else "the job failed for damage"
