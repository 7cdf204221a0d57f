// Shows the page's document, refreshes it, and warns when the master stops answering.
const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 2500;
const MAX_DOCUMENT_AGE_MS = 5000;

const searchText = new URLSearchParams(location.search).get("q") ?? "";
let pageDocument = JSON.parse(document.getElementById("document").textContent);
let receiveTime = Date.now();
let hasRequestFailed = false;

function showSummary() {
  const ageMs = Math.max(0, Date.now() - receiveTime);
  const isStale = hasRequestFailed || ageMs > MAX_DOCUMENT_AGE_MS;
  const severity = isStale ? "stale" : pageDocument.health?.state ?? "unknown";
  document.body.classList.toggle("is-stale", isStale);
  document.title = `Nyala: ${severity}`;
  updateChildren(document.getElementById("summary"), renderTemplate("summary-part", {
    ...pageDocument, severity, is_stale: isStale, age_seconds: Math.floor(ageMs / 1000),
    other_masters: pageDocument.masters.filter(
      (each) => each.http_address && each.address !== pageDocument.master),
  }));
}

function showDocument() {
  showSummary();
  updateChildren(
    document.querySelector("main"),
    renderTemplate(`${pageDocument.view}-view`, { ...pageDocument, search_text: searchText }));
}

async function refreshDocument() {
  const url = new URL(location.href);
  url.searchParams.set("format", "json");
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const nextDocument = await response.json();
    if (nextDocument.view !== pageDocument.view) document.querySelector("main").replaceChildren();
    pageDocument = nextDocument;
    receiveTime = Date.now();
    hasRequestFailed = false;
  } catch {
    hasRequestFailed = true;
  }
  setTimeout(refreshDocument, REFRESH_INTERVAL_MS);
  showDocument();
}

document.getElementById("search").elements.q.value = searchText;
showDocument();
setTimeout(refreshDocument, REFRESH_INTERVAL_MS);
setInterval(showSummary, 500);
