"""An object has a KMS key, and one of S3's newer checksums. Each read of it gives the same damage, so the job
must fail. In the control, the checksum is SHA-256."""

import base64
import hashlib

from cases.rig.one_object import DAMAGED, TEXT, OneObject


def show(control):
    setting, committed = OneObject(), []
    for name in ["sha256"] if control else ["sha512", "md5"]:
        fields = {
            "ETag": f'"{"1c" * 16}"',
            "x-amz-server-side-encryption": "aws:kms",
            "x-amz-checksum-type": "FULL_OBJECT",
            f"x-amz-checksum-{name}": base64.b64encode(hashlib.new(name, TEXT).digest()).decode(),
        }
        if setting.submit(DAMAGED, fields) is not None:
            committed.append(name)
    return bool(committed), f"damage committed with: {committed}"
