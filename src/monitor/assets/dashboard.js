// Names and messages come from users, so they enter the document only as text nodes.

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const STALE_TIMEOUT_MS = 4000;
// These would reorder the text that follows a name.
const LAYOUT_CONTROLS = /[\u2028-\u202e\u2066-\u2069]/g;
const MAP_ASPECT_RATIO = 2.6;
const MIN_MAP_COLUMN_COUNT = 8;
const MAX_EVENT_ROW_COUNT = 500;
const TIME_FORMAT = new Intl.DateTimeFormat([], {
  month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23",
});
const OUTLOOK_CLASSES = {
  failed: "error", stalled: "error", late: "error", "at risk": "warning", cancelled: "warning", unavailable: "warning",
  "on track": "good", succeeded: "good",
};
const EVENT_CLASSES = {
  site_failed: "error", site_quarantined: "error", cluster_recovered: "error", program_restarted: "warning",
};

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en");

let sites = [];
let events = [];
let selectedAddress = null;

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

function escapeLayoutControls(key, value) {
  const escapeBytes = (character) => encodeURIComponent(character).replaceAll("%", "\\x").toLowerCase();
  return typeof value === "string" ? value.replace(LAYOUT_CONTROLS, escapeBytes) : value;
}

function formatTime(unixMs) {
  return unixMs ? TIME_FORMAT.format(unixMs) : "";
}

function formatDuration(durationMs) {
  const units = [["d", 864e5], ["h", 36e5], ["min", 6e4]];
  const [unit, unitMs] = units.find(([, sizeMs]) => durationMs >= 2 * sizeMs) ?? ["s", 1e3];
  return `${formatCount(durationMs / unitMs)} ${unit}`;
}

function formatBytes(byteCount) {
  return byteCount === null ? "unknown" : `${(byteCount / 2 ** 20).toFixed(1)} MiB`;
}

function renderTable(id, headings, rows, emptyText) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const table = createElement("table", "", createRow("th", headings), ...rows.map((row) => createRow("td", row)));
  table.querySelectorAll("td").forEach((cell) => (cell.dataset.heading = headings[cell.cellIndex]));
  renderContent(id, rows.length ? table : createElement("p", "muted", emptyText));
}

// Unchanged content is kept, and with it the user's selection.
function renderContent(id, content) {
  const node = typeof content === "string" ? document.createTextNode(content) : content;
  if (!node.isEqualNode(getElement(id).firstChild)) getElement(id).replaceChildren(node);
}

function renderHealth(className, text) {
  getElement("health").className = className;
  renderContent("health", text);
}

function describeHealth(status) {
  const awaited = status.awaited_addresses;
  const wait = awaited.length > 3 ? `: waiting for ${awaited.length} machines`
    : awaited.length ? `: waiting for ${awaited.join(", ")}` : "";
  if (!status.has_quorum) return ["error", `No quorum${wait}`];
  if (status.unavailable_shard_count) return ["error", `${status.unavailable_shard_count} shards unavailable${wait}`];
  const countPrograms = (outlook) => status.programs.filter((program) => program.outlook === outlook).length;
  const outlooks = ["failed", "stalled", "late", "at risk"].filter(countPrograms);
  const problems = [
    outlooks.length && `Programs: ${outlooks.map((outlook) => `${countPrograms(outlook)} ${outlook}`).join(", ")}`,
    !status.core_count && "The pool has 0 cores",
    sites.some((site) => site.is_quarantined) && "A site is quarantined",
    sites.some((site) => site.suspension_period_s) && "A site is suspended",
    status.under_replicated_shard_count && "Under-replicated: a crash could stall work",
  ].filter(Boolean);
  if (problems.length) return [OUTLOOK_CLASSES[outlooks[0]] ?? "warning", problems.join(" · ")];
  return ["good", "Healthy: any one site may fail"];
}

function renderTotals(status) {
  const renderTotal = (id, value, note, className = "") =>
    getElement(id).replaceChildren(createElement("b", className, value), createElement("span", "muted", note));
  const renderRatio = (id, count, total, className) =>
    renderTotal(id, formatCount(count), `of ${formatCount(total)}`, className);
  const shardCount = status.under_replicated_shard_count;
  const running = status.programs.filter((program) => program.state === "running");
  const lateCount = running.filter((program) => program.is_late).length;
  renderRatio("site-total", sites.filter((site) => site.state === "active").length, sites.length);
  renderRatio("core-total", status.busy_core_count, status.core_count);
  renderRatio("shard-total", shardCount, status.shard_count, shardCount ? "warning" : "");
  const runningText = status.is_history_complete ? running.length : running.length ? `${running.length}+` : "unknown";
  renderTotal("program-total", runningText, lateCount ? `${lateCount} late` : "", lateCount ? "error" : "");
}

function renderSiteDetail() {
  const site = sites.find((candidate) => candidate.address === selectedAddress);
  const parts = site
    ? [site.address, site.zone, site.state, site.is_quarantined && "quarantined", site.is_voter && "voter",
       site.suspension_period_s && `suspended: ${site.suspension_reason}`,
       `${site.busy_core_count} of ${site.worker_count} cores busy`, `data: ${formatBytes(site.held_bytes)}`]
    : ["Point at a site, tap it, or use the arrow keys."];
  renderContent("site-detail", parts.filter(Boolean).join(" · "));
}

function matchesFilter(site) {
  return `${site.address} ${site.zone}`.toLowerCase().includes(getElement("filter").value.toLowerCase());
}

function renderSiteList() {
  const getState = (site) =>
    (site.is_quarantined && "quarantined") || (site.suspension_period_s && "suspended") || site.state;
  const listed = getElement("site-disclosure").open ? sites.filter(matchesFilter) : [];
  const rows = listed.sort((first, second) => (getState(first) === "active") - (getState(second) === "active"))
    .map((site) => [site.address, getState(site), `${site.busy_core_count} of ${site.worker_count}`, site.zone]);
  renderTable("site-list", ["Address", "State", "Busy cores", "Zone"], rows, "No site matches.");
}

function moveSelection(event) {
  const columnCount = Number(getElement("map").style.getPropertyValue("--column-count"));
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  if (!step) return;
  event.preventDefault();
  const index = sites.findIndex((site) => site.address === selectedAddress);
  selectedAddress = sites[index < 0 ? 0 : index + step]?.address ?? selectedAddress;
  renderMap();
}

function renderMap() {
  const counts = { busy: 0, idle: 0, joining: 0, leaving: 0, suspect: 0, offline: 0 };
  const cells = sites.map((site) => {
    const cell = createElement("div", site.state);
    cell.classList.toggle("filtered", !matchesFilter(site));
    cell.classList.toggle("selected", site.address === selectedAddress);
    cell.style.setProperty("--load", `${(100 * site.busy_core_count) / Math.max(site.worker_count, 1)}%`);
    cell.onpointerenter = () => {
      selectedAddress = site.address;
      renderSiteDetail();
    };
    counts[site.state !== "active" ? site.state : site.busy_core_count ? "busy" : "idle"]++;
    return cell;
  });
  const columnCount = Math.max(MIN_MAP_COLUMN_COUNT, Math.ceil(Math.sqrt(sites.length * MAP_ASPECT_RATIO)));
  getElement("map").style.setProperty("--column-count", columnCount);
  getElement("map").replaceChildren(...cells);
  getElement("legend").replaceChildren(...Object.entries(counts).map(([name, count]) =>
    createElement("span", name === "busy" ? "active" : name, `${formatCount(count)} ${name}`)));
  renderSiteDetail();
  renderSiteList();
}

function renderChart(samples) {
  const [left, right, top, bottom] = [44, 556, 10, 228];
  const startMs = samples[0].unix_ms;
  const spanMs = Math.max(samples.at(-1).unix_ms - startMs, 30000);
  const maxCount = 4 * Math.ceil(Math.max(1, ...samples.map((sample) => sample.core_count)) / 4);
  const getX = (unixMs) => left + ((right - left) * (unixMs - startMs)) / spanMs;
  const getY = (count) => bottom - ((bottom - top) * count) / maxCount;
  const listPoints = (field) => samples.map((sample) => `${getX(sample.unix_ms)},${getY(sample[field])}`).join(" ");
  const countAxis = [0, 1, 2, 3, 4].map((index) => (maxCount * index) / 4).flatMap((count) => [
    createShape("line", { x1: left, x2: right, y1: getY(count), y2: getY(count) }),
    createShape("text", { x: left - 8, y: getY(count) + 4, "text-anchor": "end" }, formatCount(count)),
  ]);
  const timeAxis = ["start", "middle", "end"].map((anchor, index) => {
    const unixMs = startMs + (spanMs * index) / 2;
    return createShape("text", { x: getX(unixMs), y: bottom + 17, "text-anchor": anchor }, formatTime(unixMs));
  });
  const busyPoints = listPoints("busy_core_count");
  getElement("chart").replaceChildren(
    ...countAxis,
    ...timeAxis,
    createShape("polygon", { points: `${left},${bottom} ${busyPoints} ${getX(samples.at(-1).unix_ms)},${bottom}` }),
    createShape("polyline", { class: "available", points: listPoints("core_count") }),
    createShape("polyline", { points: busyPoints }),
  );
}

function createProgressBar(program) {
  if (!program.total_units) return program.task_count ? `Tasks: ${formatCount(program.task_count)}` : "";
  const percentage = `${Math.floor((100 * program.completed_units) / program.total_units)}%`;
  const bar = createElement("span", "progress", percentage);
  bar.style.setProperty("--fraction", percentage);
  return bar;
}

function describeFinish(program) {
  if (program.end_unix_ms) return formatTime(program.end_unix_ms);
  if (program.latest_finish_unix_ms) {
    return TIME_FORMAT.formatRange(program.earliest_finish_unix_ms, program.latest_finish_unix_ms);
  }
  return !program.total_units || ["stalled", "unavailable"].includes(program.outlook) ? "unknown" : "too early to tell";
}

function describeMargin(program) {
  const [finishMs, qualifier] = program.end_unix_ms ? [program.end_unix_ms, ""]
    : [program.outlook === "late" ? program.earliest_finish_unix_ms : program.latest_finish_unix_ms, "at least "];
  if (!finishMs || !program.deadline_unix_ms || !["late", "on track", "succeeded"].includes(program.outlook)) return "";
  const marginMs = Math.abs(program.deadline_unix_ms - finishMs);
  const margin = formatDuration(program.outlook === "late" ? Math.max(marginMs, 1000) : marginMs);
  return `${qualifier}${margin} ${program.outlook === "late" ? "late" : "early"}`;
}

function createProgramRow(program) {
  const outlook = program.state === "uploading" && program.outlook === "running" ? program.state : program.outlook;
  const verdict = createElement("b", OUTLOOK_CLASSES[outlook] ?? "", outlook);
  return [
    program.name,
    createElement("div", "", verdict, createElement("small", "", program.note)),
    createProgressBar(program),
    describeFinish(program),
    formatTime(program.checkpoint_unix_ms),
    String(program.rollback_count),
    formatTime(program.deadline_unix_ms),
    describeMargin(program),
  ];
}

function renderEvents() {
  const filter = getElement("event-filter").value.toLowerCase();
  const matches = events.filter((event) => event.text.toLowerCase().includes(filter));
  const rows = matches.slice(-MAX_EVENT_ROW_COUNT).reverse().map((event) =>
    [formatTime(event.unix_ms), createElement("span", EVENT_CLASSES[event.kind] ?? "", event.text)]);
  if (matches.length > rows.length) rows.push(["", `The filter also searches ${matches.length - rows.length} earlier events.`]);
  renderTable("events", ["Time", "Event"], rows, "No events.");
}

function renderStatus(status) {
  const { compare } = new Intl.Collator("en", { numeric: true });
  sites = status.sites.sort((first, second) => compare(first.zone, second.zone) || compare(first.address, second.address));
  getElement("identity").textContent =
    `Cluster ${status.cluster_id.slice(0, 8)} · updated ${formatTime(status.unix_ms)}`;
  renderHealth(...describeHealth(status));
  renderTotals(status);
  renderMap();
  renderChart(status.history);
  getElement("outage").hidden = !status.awaited_addresses.length;
  renderContent("awaited", status.awaited_addresses.sort(compare).join("\n"));
  renderContent("warnings", status.warnings.join(" "));
  getElement("incomplete").hidden = status.is_history_complete;
  renderTable("programs", ["Name", "Outlook", "Progress", "Finish", "Checkpoint", "Rollbacks", "Deadline", "Margin"],
    status.programs.map(createProgramRow), "No programs.");
  events = status.events;
  renderEvents();
  const leaves = sites.filter((site) => site.state === "leaving").map((site) =>
    [site.address, site.primary_shard_count + site.backup_shard_count, formatBytes(site.held_bytes)]);
  renderTable("leaves", ["Site", "Replicas remaining", "Data remaining"], leaves, "No site is leaving.");
  const hotItems = status.hot_items.map((item) => [item.description, item.requests_per_s.toFixed(1)]);
  renderTable("hot-items", ["Item", "Requests/s"], hotItems, "No item is requested repeatedly.");
}

function markStale() {
  document.querySelector("main").className = "stale";
  if (getElement("health").className === "good") renderHealth("warning", "Waiting for this site's status");
}

async function refreshStatus() {
  const staleTimer = setTimeout(markStale, STALE_TIMEOUT_MS);
  try {
    // fetch() refuses a URL that is relative to one with credentials.
    const url = new URL("status.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    renderStatus(JSON.parse(await response.text(), escapeLayoutControls));
    document.querySelector("main").className = "";
  } catch (error) {
    renderHealth("error", `No status from this site: ${error.message}`);
    markStale();
  }
  clearTimeout(staleTimer);
}

async function pollStatus() {
  if (!document.hidden) await refreshStatus();
  setTimeout(pollStatus, REFRESH_INTERVAL_MS);
}

getElement("filter").oninput = () => {
  getElement("site-disclosure").open = true;
  renderMap();
};
getElement("site-disclosure").ontoggle = renderSiteList;
getElement("map").onkeydown = moveSelection;
getElement("event-filter").oninput = renderEvents;
pollStatus();
