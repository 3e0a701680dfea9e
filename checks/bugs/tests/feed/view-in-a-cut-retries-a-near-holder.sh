# In the simulator, a view in a region that is cut off waits for far holders of a pack before it tries a near one again.
# Right: the region's views converge.
. "$(dirname "$0")/../helpers/seeds.sh"

replay 77007937
