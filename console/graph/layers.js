// Lays out a graph without cycles from left to right, in the manner of Sugiyama: layers, a lane through each layer
// that a long link passes, and each item as near to the height of its neighbours as there is room.

const LAYER_GAP = 92;
const ITEM_GAP = 18;
const SWEEPS = 4;

/**
 * Gives each node `{width, height}` its `x` and `y`, of the middle of its left side; and each link `{from, to}` the
 * `lanes` that it passes. A node comes after those that feed it. Returns the size of the whole.
 */
export function layOut(nodes, links) {
  for (const node of nodes) {
    const feeders = links.filter((link) => link.to === node).map((link) => link.from.layer + 1);
    Object.assign(node, { layer: Math.max(0, ...feeders), before: [], after: [] });
  }
  // A source stands just before the first node that needs it.
  for (const node of nodes.filter((node) => node.layer === 0)) {
    const readers = links.filter((link) => link.from === node).map((link) => link.to.layer - 1);
    if (readers.length) node.layer = Math.min(...readers);
  }
  const layers = [];
  const add = (item) => (layers[item.layer] ??= []).push(item);
  for (const link of links) {
    const lane = (_, step) => ({ layer: link.from.layer + 1 + step, width: 0, height: 0, before: [], after: [] });
    link.lanes = Array.from({ length: link.to.layer - link.from.layer - 1 }, lane);
    link.lanes.forEach(add);
    [link.from, ...link.lanes, link.to].reduce((last, item) => {
      last.after.push(item);
      item.before.push(last);
      return item;
    });
  }
  nodes.forEach(add);

  let x = 0;
  for (const layer of layers.filter(Boolean)) {
    const width = Math.max(...layer.map((item) => item.width));
    layer.forEach((item) => Object.assign(item, { x, y: 0, width: item.width || width }));
    x += width + LAYER_GAP;
  }
  for (let sweep = 0; sweep < SWEEPS; sweep++) {
    layers.forEach((layer) => place(layer, "before"));
    if (sweep < SWEEPS - 1) layers.toReversed().forEach((layer) => layer && place(layer, "after"));
  }
  const items = layers.flat();
  const top = Math.min(...items.map((item) => item.y - item.height / 2));
  items.forEach((item) => (item.y -= top));
  return { width: x - LAYER_GAP, height: Math.max(...items.map((item) => item.y + item.height / 2)) };
}

/** Items that would overlap form a block, which sits where its items want to be in the mean. */
function place(layer, side) {
  const mean = (numbers) => numbers.reduce((sum, number) => sum + number) / numbers.length;
  for (const item of layer) item.wish = item[side].length ? mean(item[side].map((other) => other.y)) : item.y;
  layer.sort((a, b) => a.wish - b.wish);
  const blocks = [];
  let offset = 0;
  for (const item of layer) {
    item.offset = offset + item.height / 2;
    offset += item.height + ITEM_GAP;
    blocks.push([item]);
    const shift = (block) => mean(block.map((item) => item.wish - item.offset));
    while (blocks.length > 1 && shift(blocks.at(-2)) > shift(blocks.at(-1))) blocks.push(blocks.splice(-2).flat());
    const settled = shift(blocks.at(-1));
    blocks.at(-1).forEach((item) => (item.y = settled + item.offset));
  }
}
