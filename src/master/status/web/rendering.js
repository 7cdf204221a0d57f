// Fills templates with data. Values become text nodes or encoded URL parts, and never markup.
//
// data-if, data-unless  Keeps the element if the value is (not) set, non-zero and non-empty.
// data-with             Like data-if, and the element's other paths start at that value.
// data-each             Repeats the element for each item, at which its other paths start.
// data-include          Appends the templates with these IDs.
// The remaining attributes are in BINDINGS.
"use strict";

const DURATION_UNITS = [["s", 1], ["min", 60], ["h", 3600], ["d", 86400]];

function formatScaled(value, units) {
  const [unit, size] = units.findLast(([, size]) => value >= size) ?? units[0];
  return `${FORMATS.rate(value / size)} ${unit}`;
}

const FORMATS = {
  text: String,
  capitalized: (text) => text.charAt(0).toUpperCase() + text.slice(1),
  boolean: (isSet) => (isSet ? "yes" : "no"),
  count: (count) => Math.round(count).toLocaleString("en-US"),
  rate: (rate) => (rate >= 100 ? FORMATS.count(rate) : `${+rate.toFixed(rate >= 10 ? 1 : 2)}`),
  bytes: (byteCount) => formatScaled(
    byteCount, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"].map((unit, power) => [unit, 1024 ** power])),
  latency: (seconds) => formatScaled(seconds, [["ms", 0.001], ["s", 1]]),
  duration: (seconds) => formatScaled(Math.round(seconds), DURATION_UNITS),
  exactDuration: (seconds) => {
    const [unit, size] = DURATION_UNITS.findLast(([, size]) => seconds % size === 0) ?? DURATION_UNITS[0];
    return `${seconds / size} ${unit}`;
  },
  date: (unixSeconds) => new Date(1000 * unixSeconds).toISOString().slice(0, 10),
};

function getValue(data, path) {
  return path.split(".").reduce((value, name) => value?.[name], data);
}

function isSet(value) {
  return Array.isArray(value) ? value.length > 0 : Boolean(value);
}

const BINDINGS = {
  // PATH or PATH:FORMAT.
  text(element, data, argument) {
    const [path, format = "text"] = argument.split(":");
    const value = getValue(data, path) ?? null;
    element.textContent = value === null ? "" : FORMATS[format](value);
  },
  // Text in which backticks enclose commands.
  code(element, data, path) {
    getValue(data, path).split("`").forEach((text, index) => {
      const child = element.appendChild(document.createElement(index % 2 ? "code" : "span"));
      child.key = String(index);
      child.textContent = text;
    });
  },
  severity(element, data, path) {
    element.classList.add(getValue(data, path) ?? "unknown");
  },
  href(element, data, pattern) {
    element.setAttribute("href", pattern.replace(
      /\{(.*?)\}/g, (match, path) => encodeURIComponent(getValue(data, path))));
  },
  // Links to this page on another master.
  host(element, data, path) {
    if (!getValue(data, path)) return;
    element.href = location.href;
    element.host = getValue(data, path);
  },
  page(element, data, path) {
    const url = new URL(location.href);
    url.searchParams.set("page", getValue(data, path));
    element.href = url;
  },
  // Links to this page with another order of its rankings.
  sort(element, data, order) {
    const url = new URL(location.href);
    url.searchParams.set("sort", order);
    element.href = url;
  },
  // The area under a series, in a unit square.
  area(element, data, path) {
    const values = getValue(data, path);
    const maximum = Math.max(1, ...values);
    const points = values.map(
      (value, index) => `${index / Math.max(1, values.length - 1)},${1 - value / maximum}`);
    element.setAttribute("points", `0,1 ${points.join(" ")} 1,1`);
  },
};

// Each cell takes its column's alignment, and its heading as a label for narrow screens.
function labelCells(table) {
  const headings = table.tHead.rows[0].cells;
  for (const cell of table.querySelectorAll("td")) {
    cell.dataset.label = headings[cell.cellIndex].textContent;
    cell.classList.add(...headings[cell.cellIndex].classList);
  }
}

function listScopes({ dataset }, data) {
  if (dataset.if && !isSet(getValue(data, dataset.if))) return [];
  if (dataset.unless && isSet(getValue(data, dataset.unless))) return [];
  if (dataset.each) return getValue(data, dataset.each) ?? [];
  return dataset.with ? [getValue(data, dataset.with)].filter(isSet) : [data];
}

// Each node gets a `key` that is the same in every rendering.
function appendRenderedChildren(target, source, data) {
  source.childNodes.forEach((child, childIndex) => {
    const key = String(childIndex);
    if (!(child instanceof Element)) {
      target.appendChild(document.importNode(child)).key = key;
      return;
    }
    listScopes(child, data).forEach((scope, itemIndex) => {
      const element = target.appendChild(document.importNode(child));
      element.key = child.dataset.each ? `${key}/${scope.id ?? itemIndex}` : key;
      appendRenderedChildren(element, child, scope);
      for (const id of child.dataset.include?.split(" ") ?? []) {
        const part = element.appendChild(renderTemplate(id, scope));
        part.key = id;
      }
      for (const [name, argument] of Object.entries(child.dataset)) {
        BINDINGS[name]?.(element, scope, argument);
      }
      if (element instanceof HTMLTableElement) labelCells(element);
    });
  });
}

function renderTemplate(templateId, data) {
  const result = document.createElement("div");
  appendRenderedChildren(result, document.getElementById(templateId).content, data);
  return result;
}

// Changes only what differs, which keeps the scroll position, the focus and the selection.
function updateChildren(target, source) {
  const sourceChildren = [...source.childNodes];
  const keys = new Set(sourceChildren.map((child) => child.key));
  const keptChildren = new Map();
  for (const child of [...target.childNodes]) {
    if (keys.has(child.key) && !keptChildren.has(child.key)) keptChildren.set(child.key, child);
    else child.remove();
  }
  let next = target.firstChild;
  for (const child of sourceChildren) {
    const kept = keptChildren.get(child.key);
    keptChildren.delete(child.key);
    // Moving a node would end its selection, so the nodes before it are moved in their turn.
    if (kept && (kept === next || getSelection().containsNode(kept, true) && isAfter(kept, next))) {
      next = kept.nextSibling;
    } else {
      target.insertBefore(kept ?? child, next);
    }
    if (kept) updateNode(kept, child);
  }
}

function isAfter(node, other) {
  return other && other.compareDocumentPosition(node) & Node.DOCUMENT_POSITION_FOLLOWING;
}

function updateNode(target, source) {
  if (target instanceof Element) {
    for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
      const value = source.getAttribute(name);
      if (value === null) target.removeAttribute(name);
      else if (value !== target.getAttribute(name)) target.setAttribute(name, value);
    }
    updateChildren(target, source);
  } else if (target.data !== source.data) {
    updateText(target, source.data);
  }
}

// Replacing a text moves the ends of a selection in it to its start.
function updateText(node, text) {
  const selection = getSelection();
  const { anchorNode, anchorOffset, focusNode, focusOffset } = selection;
  const oldLength = node.length;
  node.data = text;
  if (anchorNode !== node && focusNode !== node) return;
  const adjustOffset = (endNode, offset) => {
    if (endNode !== node) return offset;
    return offset === oldLength ? text.length : Math.min(offset, text.length);
  };
  selection.setBaseAndExtent(
    anchorNode, adjustOffset(anchorNode, anchorOffset),
    focusNode, adjustOffset(focusNode, focusOffset));
}
