"""Pushes add, change, move and delete text, binaries, large files, links and executables, under odd names.
Right: after each, the mirror has just the pushed tree. A push from before them all follows their moves."""

import random

from pushing import *

ODD = [
    "with space",
    'quo"te',
    "new\nline",
    "-dash",
    "é/ü",
    "tab\t",
    "back\\slash",
    ":colon",
    "st*r",
    os.fsdecode(b"latin\xe9"),
]
ada, noise = (
    start({"src/a": numbers(20), "src/b": "b\n" * 9, "run": "run\n", "gone": "gone\n", "d/e": "e\n"}),
    random.Random(1),
)
bob, eve = Clone("bob"), Clone("eve")


def arrives(files, *commands):
    for command in commands:
        subprocess.run(command, shell=True, cwd=bob.dir, check=True)
    bob.commit(files), bob.push("HEAD:main"), export()
    expect(git(MIRROR, "rev-parse", "main^{tree}") == bob("rev-parse", "HEAD^{tree}"), files.keys(), commands)
    bob.start_over()


arrives(
    {name: f"{at}\n" for at, name in enumerate(ODD)}
    | {
        "empty": "",
        "crlf": "a\r\nb",
        "small": b"\0\1\2",
        "large": noise.randbytes(9 << 20),
        "long": numbers(700_000),
    },
    "chmod +x run && ln -s src/a link && ln -s nowhere loose && rm gone",
)
arrives(
    {name: "changed\n" for name in ODD}
    | {
        "empty": "full\n",
        "crlf": "",
        "small": "text now\n",
        "large": noise.randbytes(9 << 20),
        "long": numbers(700_001),
    },
    "ln -sfn run link && rm loose && echo file > loose && mv run start && chmod -x start",
)
arrives(
    {},
    "mv src lib && echo more >> lib/a && mv large big && rm long",
    "rm -r d && echo d > d && rm empty && ln -s d empty",
)
arrives({"d/e/f": "f\n"}, "rm d big", "mv lib/b lib/c && chmod +x lib/c && mv new?line moved")

# A file follows its directory's move, and an edit its file's.
eve.commit({"src/new": "new\n", "src/b": "b\n" * 9 + "eve\n"}), eve.push("HEAD:main")
found = {path: text for path, text in files_of(ada).items() if path.startswith(("lib/", "src/"))}
verdict("lib/new" in found and "src/new" not in found and b"eve" in b"".join(found.values()), found)
