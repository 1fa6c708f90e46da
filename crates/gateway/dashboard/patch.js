// Updates the page in place, so that focus, selected text and a click in progress survive a refresh.

/** Nodes with equal keys are the same part of the page. */
function getKey(node) {
  return `${node.nodeName} ${node.dataset?.key ?? ""}`;
}

function patchNode(node, expected) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== expected.data) node.data = expected.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!expected.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  patchChildren(node, [...expected.childNodes]);
}

/** Makes the children of `parent` equal to `expectedNodes`. Give a row that can move a `data-key`. */
export function patchChildren(parent, expectedNodes) {
  const unused = Map.groupBy([...parent.childNodes].reverse(), getKey);
  const nodes = expectedNodes.map((expected) => {
    const node = unused.get(getKey(expected))?.pop();
    if (node) patchNode(node, expected);
    return node ?? expected;
  });
  for (const node of [...unused.values()].flat()) node.remove();

  // Moving a node resets its state, so the others move around the one that the viewer uses.
  const active = [document.activeElement, getSelection().anchorNode];
  const anchor = nodes.findIndex((node) => active.some((other) => node.contains(other)));
  for (let index = anchor - 1; index >= 0; index--) {
    if (nodes[index].nextSibling !== nodes[index + 1]) nodes[index + 1].before(nodes[index]);
  }
  for (let index = anchor + 1; index < nodes.length; index++) {
    const successor = index === 0 ? parent.firstChild : nodes[index - 1].nextSibling;
    if (nodes[index] !== successor) parent.insertBefore(nodes[index], successor);
  }
}
