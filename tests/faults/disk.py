"""One node's data folder, as disk_shim.cpp sees it."""

import os
import shutil
from pathlib import Path
from random import Random


class Disk:
    """The folder must be on a file system that never reuses inode numbers, such as tmpfs."""

    def __init__(self, folder: Path, state: Path) -> None:
        self.folder = folder
        self.state = state
        self.environment = {"DISK_SHIM_DATA": str(folder), "DISK_SHIM_STATE": str(state)}
        folder.mkdir(parents=True)
        self.take_as_durable()

    def order(self, name: str, text: str = "") -> None:
        (self.state / "sprung").unlink(missing_ok=True)
        (self.state / name).write_text(text)

    def revoke(self, name: str) -> None:
        (self.state / name).unlink(missing_ok=True)

    def sprung(self) -> bool:
        return (self.state / "sprung").exists()

    def files(self) -> list[Path]:
        """What jobs have left here."""
        tops = (self.folder / "data", self.folder / "scratch")
        return sorted(Path(at, name) for top in tops for at, _, names in os.walk(top) for name in names)

    def take_as_durable(self) -> None:
        for part in ("synced", "links"):
            shutil.rmtree(self.state / part, ignore_errors=True)
            (self.state / part).mkdir(parents=True)
        for at, _, _ in os.walk(self.folder):
            self._synced(os.stat(at).st_ino).write_text(self._list(Path(at), synced=True))

    def cut_power(self, dice: Random, luck: float) -> None:
        """Drops what was not synced. With the odds `luck`, a folder or a part of a file is spared."""
        listings = {os.stat(at).st_ino: self._list(Path(at)) for at, _, _ in os.walk(self.folder)}
        lucky = {inode: text for inode, text in listings.items() if dice.random() < luck}
        root = self.folder.stat().st_ino
        shutil.rmtree(self.folder)
        self._restore(self.folder, root, lucky, dice, luck)
        self.take_as_durable()

    def _synced(self, inode: int | str) -> Path:
        return self.state / "synced" / str(inode)

    def _read_synced(self, inode: int | str) -> bytes:
        return self._synced(inode).read_bytes() if self._synced(inode).exists() else b""

    def _list(self, folder: Path, synced: bool = False) -> str:
        lines = []
        for path in folder.iterdir():
            inode = path.stat().st_ino
            lines.append(f"{'folder' if path.is_dir() else 'file'} {inode} {path.name}\n")
            link = self.state / "links" / str(inode)
            if path.is_file() and not link.exists():
                os.link(path, link)
                if synced:
                    shutil.copyfile(path, self._synced(inode))
        return "".join(lines)

    def _restore(self, folder: Path, inode: int, lucky: dict[int, str], dice: Random, luck: float) -> None:
        folder.mkdir()
        for line in lucky.get(inode, self._read_synced(inode).decode()).splitlines():
            kind, child, name = line.split(" ", 2)
            if kind == "folder":
                self._restore(folder / name, int(child), lucky, dice, luck)
                continue
            os.link(self.state / "links" / child, folder / name)
            written, durable = (folder / name).read_bytes(), self._read_synced(child)
            if written.startswith(durable) and dice.random() < luck:
                durable = written[: dice.randint(len(durable), len(written))]
            (folder / name).write_bytes(durable)

    def flip_bit(self, path: Path, dice: Random, offset: int | None = None) -> None:
        """Damages the file in memory and on the disk alike."""
        with path.open("r+b") as file:
            status = os.fstat(file.fileno())
            offset = dice.randrange(max(1, status.st_size)) if offset is None else offset
            bit = 1 << dice.randrange(8)
            flipped = bytes(byte ^ bit for byte in os.pread(file.fileno(), 1, offset))
            os.pwrite(file.fileno(), flipped, offset)
        if len(self._read_synced(status.st_ino)) > offset:
            with self._synced(status.st_ino).open("r+b") as file:
                os.pwrite(file.fileno(), flipped, offset)
