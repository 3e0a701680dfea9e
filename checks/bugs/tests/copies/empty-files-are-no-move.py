"""Ann removes one directory and makes an unrelated one. Each has an empty `mod.rs`, and nothing else is alike. Bob writes in the old `mod.rs`.
Without the fix: Bob's line lands in the new directory, with no conflict. Right: a conflict between the delete and the edit, as in Git. Empty files are no evidence of a move."""

from office import *

start({"retired/mod.rs": "", "retired/old.rs": numbers(20), "keep": "x\n"}, "ann", "bob")
shutil.rmtree(f"{ROOT}/ann/retired")
put("ann/fresh/mod.rs", "")
put("ann/fresh/new.rs", "quite other text\n" * 5)
at("ann", "land", "-m", "Replace")
put("bob/retired/mod.rs", "pub mod old;\n")
at("bob", "land", "-m", "Export")
verdict(
    tree()["fresh/mod.rs"] == "" and len(conflicts()) == 1,
    {"fresh/mod.rs": tree()["fresh/mod.rs"], "conflicts": len(conflicts())},
)
