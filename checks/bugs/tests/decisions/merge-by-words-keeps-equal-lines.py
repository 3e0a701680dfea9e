# Input: Bob changes one word of a line. Ada changes another word of it, and adds two blocks below, each ending in `}`. A merge by words decides it.
# Wrong: the second `}` and the second `return 0;` are gone. The conflict is closed, and `dropped` and `left` are empty. `resolve =words` does the same.
# Right: the file has every line that Ada added, or the merge is refused. CONTROL=1 makes her lines all differ.
from desk import *

ADDED = "if (a) {\n  return 0;\n}\nif (b) {\n" + ("  return 1;\n} // b\n" if CONTROL else "  return 0;\n}\n")
repo = up()
bob = agent(repo, "bob")
create(repo, {"decide.c": "int n = f(x, y);\nend();\n", "bot.c": "int n = f(x, y);\nend();\n"})
bob.latest()
for file in repo.read_many(["decide.c", "bot.c"]):
    assert not bob.land(bob.read(file.path).replace("int", "long"), message="Widen").held
    assert repo.land(file.replace("y);\n", "z);\n" + ADDED), message="Check a and b").held
try:
    result = repo.decide(repo.conflicts("decide.c")[0], merge=True)
    print("dropped and left:", result.dropped, result.left)
except ogv.Error as error:
    assert error.code == "ambiguous"
cli("resolve", "bot.c=words", "--once")
closed = {path: text for path, text in tree(repo).items() if not repo.conflicts(path)}
verdict(all(text == "long n = f(x, z);\n" + ADDED + "end();\n" for text in closed.values()), closed)
