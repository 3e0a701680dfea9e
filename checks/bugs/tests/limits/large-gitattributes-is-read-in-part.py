"""Steps: a `.gitattributes` of 24 MB is landed, with one mark in its line 3,001 and one at its end.
Wrong: all of it is read for each change, or the writer is not told that its end has no effect.
Right: the first mark holds, the last is not read, and the writer is told so."""

from stress import *

up()
repo = ogv.connect(timeout=60)
comment, text = f"# {'-' * 397}\n", "1\n2\n3\n4\n5\n"
attributes = comment * 3000 + "first -merge\n" + comment * 57_000 + "last -merge\n"
files = {".gitattributes": attributes, "first": text, "last": text}
told = [it.reason for it in repo.land(*(ogv.create(*it) for it in files.items()), message="Add").left]


def is_marked(path):
    old = repo.read(path)
    repo.land(old.replace("1", "one"), message="Generate")
    return repo.land(old.replace("5", "five"), message="Generate").held


marked = [path for path in ("first", "last") if is_marked(path)]
verdict(marked == ["first"] and any("past the limit" in reason for reason in told), "marked:", marked, told)
