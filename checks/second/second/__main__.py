"""`python -m second BUNDLE...` prints the digests of the bundles' union, as `ogv replay --json` does."""

import argparse
import json
import sys
from pathlib import Path

from .bundle import operations
from .digests import digests
from .operations import FormatError

parser = argparse.ArgumentParser(prog="python -m second", description=__doc__)
parser.add_argument("bundles", metavar="BUNDLE", type=Path, nargs="+")
try:
    print(
        json.dumps(digests(op for path in parser.parse_args().bundles for op in operations(path)), indent=2)
    )
except (FormatError, OSError) as error:
    sys.exit(f"error: {error}")
