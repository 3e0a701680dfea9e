# The trade-offs that were built both ways

| Question | Kept | The other side | Figures |
|---|---|---|---|
| Global or regional placement | Both, as a setting | | [Placement](placement.md): both at the peak, before and after the nodes had room to spare |
| Parents by receipt or by look-up | Receipts, and a look-up without one | `6896b49`, reverted by `ac749d2` | [Receipts](cuts-and-receipts.md#receipts-against-look-ups): nine local nodes, and a small margin |
| The view's table | An LSM tree | A B-tree: `9acfecb`, reverted by `adcb250`. Memory: `41680c5`, reverted by `ed59a4e`. | [The view's table](the-views-table.md): the table alone, at a node's full size |
| Old text in the view or from the stores | In the view | `5b6d583`, reverted by `ddc5a2a` | [Old text](old-text.md): six local nodes |
| HTTP or binary frames | Frames for our clients, and HTTP for others | | [HTTP against frames](http-against-frames.md): one node |

Only the placements were compared on separate machines at the peak.
