# Input: a program moves `src` to `/home/bob/lib`, from Python and over HTTP.
# Without the fix: the files land in `home/bob/lib`. Right: it is refused, like a new file at such a path.
from single import *

serve(); repo = ogv.connect(); repo.land(ogv.create("src/a", "a\n"), message="Start")
http = Http(os.environ["OGV_URL"])
status, answer = http.call("/v1/drafts", {"message": "Move", "move_directories": [{"path": "src", "to": "/home/bob/lib"}]})
try: said = repo.land(ogv.move_directory("src", "/home/bob/lib"), message="Move")
except ogv.Error as error: said = error
paths = [it.path for it in repo.ls()]
verdict(paths == ["src/a"] and all("must be relative" in str(it) for it in (said, answer)), paths, said, status, answer)
