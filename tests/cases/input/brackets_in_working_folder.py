"""A relative pattern, typed in the folder 'crawl [2]' beside 'crawl 2'. The control's folder is 'crawl
(2)'."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    here, other = folder / "data" / ("crawl (2)" if control else "crawl [2]"), folder / "data" / "crawl 2"
    for place, text in ((here, b"mine\n"), (other, b"another crawl's\n")):
        place.mkdir(parents=True)
        (place / "a.cdx").write_bytes(text)
    cluster = LocalCluster(4, memory="256M", inputs=[folder / "data"])
    status, _, said = cluster.attempt("submit", "t", "--shared", "a.cdx", cwd=here)
    if status != 0:
        assert not control, "refused: " + said
        return False, "refused: " + said
    table = cluster.must("cat", "t")
    return table != b"mine\n", f"--shared a.cdx committed {table!r}"
