"""One change writes 4 MB into each of three files of a directory.
Wrong: the log of the directory lists it as three changes with three ids, that of the first file as two, and that of the last
file says that it changed only that file. Right: each lists it once, with the same paths. CONTROL=1: the files are small."""

from story import *

[A] = start("A")
old = files(**{"d/a": "1", "d/b": "1", "d/c": "1"})
content = lambda path: "".join(f"{path}{n:07}{'x' * 100}\n" for n in range(4 if CONTROL else 40_000))
op = A.land(*(it.write(content(it.path)) for it in old))
got = {
    path: [(it.op[:8], it.paths) for it in admin().log(path, author="A")]
    for path in ("d", "d/a", "d/b", "d/c")
}
lab.verdict(all(it == [(op[:8], ["d/a", "d/b", "d/c"])] for it in got.values()), got)
