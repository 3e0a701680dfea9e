"""Another name for `scene`."""

from scene import *
