"""An earlier release must refuse a folder that it could misread, so a new stored format needs a new version
of the folder. This sees the records' schemas and the formats' version numbers, but not what a field means."""

import hashlib
import re

from cluster_fixture import REPOSITORY

SOURCE = REPOSITORY / "src"
# The formats of each released version of the folder.
RELEASED = {2: "dd9c0b56caf8091f", 3: "7177ed0817b6ae28"}


def stored_formats():
    schemas = (SOURCE / "protocol/records.proto").read_text() + (SOURCE / "catalog/keeper.proto").read_text()
    code = "".join(path.read_text() for path in [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cpp")])
    versions = sorted(re.findall(r"\bk(?!Folder|Oldest)\w*Version = \d+", code))
    return hashlib.sha256(repr([re.sub(r"//.*", "", schemas).split(), versions]).encode()).hexdigest()[:16]


def test_a_new_stored_format_has_a_new_folder_version():
    (version,) = re.findall(r"kFolderVersion = (\d+)", (SOURCE / "node/store/data_folder.cpp").read_text())
    if int(version) in RELEASED:
        assert stored_formats() == RELEASED[int(version)], "raise kFolderVersion"
    else:
        is_release = "## Unreleased" not in (REPOSITORY / "CHANGELOG.md").read_text()
        assert not is_release, f"add {version}: {stored_formats()!r} to RELEASED"


def test_a_later_releases_folder_is_refused(cluster):
    cluster.down()
    (cluster.folder / "n0/identity").write_text("prefixsort data folder, version 99, of node n0\n")
    done = cluster.run("node", "--name", "n0", check=False)
    assert done.returncode == 1 and b"a later release" in done.stderr
