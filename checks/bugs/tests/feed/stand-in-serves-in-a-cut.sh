# In the simulator, a region is cut off while its copy of another's packs is down. Its stand-in lacks a pack that a later one has.
# Right: the region's views converge.
. "$(dirname "$0")/../helpers/seeds.sh"

replay 9503311
