# Input: the files Über.txt, Файл.md and café.txt. `ogv find über`, `ogv find файл` and `ogv find 'caf?.txt'`.
# Wrong: none is found. Names are matched as bytes, so case is ignored only in ASCII, and `?` is one byte. `ogv grep -i` does fold those letters.
# Right: a name is found "in any case" (search.md), and `?` fits one letter. CONTROL=1 uses ASCII names.
from desk import *

cases = (
    {"uber": "Uber.txt", "file": "File.md", "caf?.txt": "cafe.txt"}
    if CONTROL
    else {"über": "Über.txt", "файл": "Файл.md", "caf?.txt": "café.txt"}
)
create(up(), {path: "x\n" for path in cases.values()})
found = {name: [file["path"] for file in cli("find", name, check=False)["files"]] for name in cases}
verdict(all(found[name] == [path] for name, path in cases.items()), found)
