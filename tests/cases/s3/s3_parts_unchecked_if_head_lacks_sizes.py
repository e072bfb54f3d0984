"""As SeaweedFS 4.18 does, the server tells a part's size in answer to a GET, but not to a HEAD. Each read
gives the same damage, which the parts' ETag shows, so the job must fail. In the control there is none."""

from s3_stand_in import hash_of_parts

from cases.rig.one_object import DAMAGED, PART_SIZES, TEXT, OneObject


def show(control):
    setting, fields = OneObject(), {"ETag": f'"{hash_of_parts(TEXT, PART_SIZES).hex()}-2"'}
    assert setting.submit(TEXT, fields, PART_SIZES) == TEXT
    table = setting.submit(TEXT if control else DAMAGED, fields, PART_SIZES)
    return table != (TEXT if control else None), "it committed" if table else "the job failed for damage"
