// The only way onto the page. Data becomes text nodes and attribute values, and never markup; the server's
// Content-Security-Policy has the browser refuse `innerHTML` and its like.

const SVG = "http://www.w3.org/2000/svg";
const HANDLERS = ["onclick", "onchange", "oninput", "onsubmit", "onkeydown", "onpointermove", "onpointerleave"];

/** `h("a.quiet", {href}, "text", [more])`. The attributes may be left out. What is null or false is skipped. */
export const h = (tag, ...rest) => build((name) => document.createElement(name), tag, rest);

/** The same, for SVG. */
export const s = (tag, ...rest) => build((name) => document.createElementNS(SVG, name), tag, rest);

/** Gives `parent` these children. Nodes stay where they can, so that focus, scrolling and a half-made click survive. */
export function render(parent, ...children) {
  const wanted = present(children).map((child) => (child instanceof Node ? child : new Text(child)));
  wanted.forEach((node, position) => {
    const old = parent.childNodes[position];
    if (!old) parent.append(node);
    else if (old.nodeName !== node.nodeName) old.replaceWith(node);
    else if (node instanceof Element) update(old, node);
    else if (old.data !== node.data) old.data = node.data;
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

const isPresent = (value) => value !== null && value !== undefined && value !== false;
const present = (children) => children.flat(Infinity).filter(isPresent);

function build(create, tag, rest) {
  const [name, ...classes] = tag.split(".");
  const element = create(name);
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [key, value] of Object.entries(attributes).filter(([, value]) => isPresent(value))) {
    if (key === "class") classes.push(...present([value]));
    else if (HANDLERS.includes(key)) element[key] = value;
    else element.setAttribute(key, value);
  }
  if (classes.length) element.setAttribute("class", classes.join(" "));
  for (const child of present(rest)) element.append(child);
  return element;
}

function update(old, wanted) {
  // What was typed is an edit of one text, and does not carry over to another.
  if (old instanceof HTMLTextAreaElement && (old.name !== wanted.name || old.defaultValue !== wanted.defaultValue)) {
    old.value = wanted.value;
  }
  // Only the browser sets `style`, on a box that the user has resized.
  for (const { name } of [...old.attributes]) {
    if (name !== "style" && !wanted.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    if (old.getAttribute(name) === value) continue;
    old.setAttribute(name, value);
    // Once the user has touched an input, it no longer follows its attribute.
    if (name === "value" && old instanceof HTMLInputElement) old.value = value;
  }
  if (old.type === "checkbox") old.checked = wanted.checked;
  if (old instanceof HTMLOptionElement && wanted.defaultSelected) old.selected = true;
  for (const handler of HANDLERS) old[handler] = wanted[handler];
  render(old, [...wanted.childNodes]);
}
