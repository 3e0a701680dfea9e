"""To run the planted bugs takes long, so this only shows that each still has its place in the source."""

from checks.planted.plant import BUGS, planted_files


def test_every_planted_bug_applies():
    source = b"".join(content for name, content in planted_files().items() if name.startswith("crates/"))
    assert [bug for bug in BUGS if f'planted("{bug}")'.encode() not in source] == []
