"""A key that may write only `docs` closes Ada's branch, undoes her work there, and edits her new file in `src`.
Wrong: any of that is taken. Right: all are refused, while it can edit her new file in `docs`, and close its own branch."""

from clusterlab import *

c = Cluster(*ONE)
os.environ["OGV_URL"] = c.url()
ada, scribe = c.client("ada"), ogv.connect(key=new_key("scribe", "--agent", "--write", "docs"))


def code_of(name, author, path, deed):
    author.start_branch(name), author.on(name).land(ogv.create(path, "line\n"), message="Add"), scribe.latest()
    try:
        deed(name, path)
    except ogv.Error as error:
        return error.code


close = lambda name, _: scribe.close_branch(name)
undo = lambda name, _: scribe.on(name).undo(author="ada")
edit = lambda name, path: scribe.on(name).land(scribe.on(name).read(path).append("more\n"), message="More")
cases = [(ada, "src/a", close), (ada, "src/a", undo), (ada, "src/a", edit), (ada, "docs/a", edit), (scribe, "docs/a", close)]
codes = [code_of(f"b{number}", *case) for number, case in enumerate(cases)]
verdict(codes == ["forbidden"] * 3 + [None] * 2, codes)
