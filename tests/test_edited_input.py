"""Input that changes in ways that its size and time of modification do not show."""

import os
import shutil
import subprocess
import threading
import time

import pytest
from s3_fixture import BUCKET, Minio, Proxy, node_environment
from sorted_keys import as_lines, read, submit, urls


def test_an_edit_in_mid_job_never_commits_as_a_blend(make_cluster, tmp_path):
    """The second pattern is only there to learn when a node has read its share of the first."""
    with Minio(tmp_path / "minio") as minio, Proxy(minio) as proxy:
        root = f"s3://{BUCKET}/in"
        cluster = make_cluster(nodes=3, env=node_environment(proxy.endpoint), options=["--input-root", root])
        minio.put("in/x", b"x\n")
        path = cluster.inputs / "keys"
        path.write_bytes(b"old\n" * 100_000)
        status = path.stat()

        def edit():
            path.write_bytes(b"new\n" * 100_000)
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

        first = threading.Lock()

        def edit_at_the_first_read(request):
            if request.path.endswith("/in/x") and first.acquire(blocking=False):
                edit()

        proxy.meddle = edit_at_the_first_read
        done = cluster.run("submit", "t", "--shared", path, "--shared", f"{root}/*", check=False)
        assert done.returncode == 1 and b"changed" in done.stderr and b"keys" in done.stderr


def test_another_file_system_in_the_same_place_is_read(make_cluster, tmp_path):
    """A copy of a disk, edited while it was not mounted, has the same device, UUID, inodes and times."""
    if not shutil.which("mkfs.ext4"):
        pytest.skip("needs mkfs.ext4")
    cluster = make_cluster(nodes=3)
    image, folder, keys = tmp_path / "disk", cluster.inputs / "n0", urls(20_000, seed=1)
    folder.mkdir()
    (folder / "keys").write_bytes(as_lines([b"the old key", *keys]))
    subprocess.run(["mkfs.ext4", "-q", "-d", folder, image, "16M"], check=True)
    for first_key in [b"the old key", b"the new key"]:
        image.write_bytes(image.read_bytes().replace(b"the old key", first_key))
        if subprocess.run(["mount", "-o", "loop,ro", image, folder], check=False).returncode != 0:
            pytest.skip("needs the right to mount")
        try:
            assert (folder / "keys").read_bytes().startswith(first_key)
            # Young files are not cached.
            time.sleep(max(0, (folder / "keys").stat().st_ctime + 3 - time.time()))
            submit(cluster, "t", "--local", folder / "*", "--nodes", "n0")
        finally:
            subprocess.run(["umount", "--lazy", folder], check=True)
        # A mount namespace that another test made meanwhile keeps the file system mounted, with its cached
        # pages, and `mount` would use it again. Removing the folder unmounts it there too.
        shutil.rmtree(folder)
        folder.mkdir()
        assert read(cluster, "t") == sorted([first_key, *keys])
