// Names and messages come from users, so they enter the document only as text nodes.

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const SLOW_RESPONSE_MS = 4000;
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

const SITE_CLASSES = ["busy", "idle", "suspended", "quarantined", "joining", "leaving", "suspect", "offline"];

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en");

let sites = [];
let events = [];
let siteTimes = [];
let hasOutage = false;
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

// A row is an array of cells. With a `key` property, it keeps its element when other rows come, go or move.
function renderTable(id, headings, rows, emptyText) {
  const createRow = (tag, cells) => {
    const row = createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
    if (cells.key) row.dataset.key = cells.key;
    return row;
  };
  const table = createElement("table", "", createRow("th", headings), ...rows.map((row) => createRow("td", row)));
  table.querySelectorAll("td").forEach((cell) => (cell.dataset.heading = headings[cell.cellIndex]));
  renderContent(id, rows.length ? table : createElement("p", "muted", emptyText));
}

const addKey = (key, cells) => Object.assign(cells, { key });

// Replaces only the nodes that differ, so that the user's selection in the others stays.
function updateChildren(parent, children) {
  const getKey = (node, index) => node.dataset?.key ?? index;
  const oldNodes = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const nodes = children.map((child, index) => {
    const oldNode = oldNodes.get(getKey(child, index));
    oldNodes.delete(getKey(child, index));
    if (oldNode?.isEqualNode(child)) return oldNode;
    if (!oldNode?.cloneNode().isEqualNode(child.cloneNode())) return child;
    updateChildren(oldNode, [...child.childNodes]);
    return oldNode;
  });
  // Moving a node deselects it, so the others move around the one that has the selection.
  const selectedNode = nodes.find((node) => node.contains(getSelection().anchorNode));
  const keptNodes = new Set(nodes);
  [...parent.childNodes].filter((node) => !keptNodes.has(node)).forEach((node) => node.remove());
  let position = parent.firstChild;
  for (const node of nodes) {
    if (node === position || node === selectedNode) position = node.nextSibling;
    else parent.insertBefore(node, position);
  }
}

function renderContent(id, content) {
  updateChildren(getElement(id), [typeof content === "string" ? document.createTextNode(content) : content]);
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
  ].filter(Boolean);
  const safety = status.under_replicated_shard_count ? "Under-replicated: a crash could stall work"
    : "Data is safe: any one site may fail";
  if (problems.length || status.under_replicated_shard_count) {
    return [OUTLOOK_CLASSES[outlooks[0]] ?? "warning", [...problems, safety].join(" · ")];
  }
  return ["good", "Healthy: any one site may fail"];
}

function getSiteState(site) {
  if (site.state !== "active") return site.state;
  return (site.is_quarantined && "quarantined") || (site.suspension_period_s && "suspended") || "active";
}

function renderTotals(status) {
  const renderTotal = (id, value, note, className = "") =>
    getElement(id).replaceChildren(createElement("b", className, value), createElement("span", "muted", note));
  const renderRatio = (id, count, total, className) =>
    renderTotal(id, formatCount(count), `of ${formatCount(total)}`, className);
  const shardCount = status.under_replicated_shard_count;
  const running = status.programs.filter((program) => program.state === "running");
  const lateCount = running.filter((program) => program.is_late).length;
  renderRatio("site-total", sites.filter((site) => getSiteState(site) === "active").length, sites.length);
  renderRatio("core-total", status.busy_core_count, status.core_count);
  renderRatio("shard-total", shardCount, status.shard_count, shardCount ? "warning" : "");
  const runningText = status.is_history_complete ? running.length : running.length ? `${running.length}+` : "unknown";
  renderTotal("program-total", runningText, lateCount ? `${lateCount} expected late` : "", lateCount ? "error" : "");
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
  const getState = (site) => (site.is_quarantined ? "quarantined" : getSiteState(site));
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
  const counts = Object.fromEntries(SITE_CLASSES.map((name) => [name, 0]));
  const cells = sites.map((site) => {
    const state = getSiteState(site);
    const cell = createElement("div", state);
    cell.classList.toggle("filtered", !matchesFilter(site));
    cell.classList.toggle("selected", site.address === selectedAddress);
    cell.style.setProperty("--load", `${(100 * site.busy_core_count) / Math.max(site.worker_count, 1)}%`);
    cell.onpointerenter = () => {
      selectedAddress = site.address;
      renderSiteDetail();
    };
    counts[state !== "active" ? state : site.busy_core_count ? "busy" : "idle"]++;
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
  const counts = samples.flatMap((sample) => [sample.core_count, sample.busy_core_count]);
  const maxCount = 4 * Math.ceil(Math.max(1, ...counts) / 4);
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

function createBar(part, total) {
  const percentage = `${Math.floor((100 * part) / total) || 0}%`;
  const bar = createElement("span", "progress", percentage);
  bar.style.setProperty("--fraction", percentage);
  return bar;
}

function createProgressBar(program) {
  if (!program.total_units) return program.task_count ? `Tasks: ${formatCount(program.task_count)}` : "";
  return createBar(program.completed_units, program.total_units);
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
    : [program.outlook === "late" ? program.min_finish_unix_ms : program.latest_finish_unix_ms, "at least "];
  if (program.outlook === "at risk" && program.is_late && program.expected_finish_unix_ms) {
    return `expected ${formatDuration(Math.max(program.expected_finish_unix_ms - program.deadline_unix_ms, 1000))} late`;
  }
  if (!finishMs || !program.deadline_unix_ms || !["late", "on track", "succeeded"].includes(program.outlook)) return "";
  const marginMs = Math.abs(program.deadline_unix_ms - finishMs);
  const margin = formatDuration(program.outlook === "late" ? Math.max(marginMs, 1000) : marginMs);
  if (program.outlook !== "late") return `${qualifier}${margin} early`;
  return `${qualifier}${margin} late${qualifier && " on the present sites"}`;
}

function createProgramRow(program) {
  const outlook = program.state === "uploading" && program.outlook === "running" ? program.state : program.outlook;
  const verdict = createElement("b", OUTLOOK_CLASSES[outlook] ?? "", outlook);
  return addKey(program.id, [
    program.name,
    createElement("div", "", verdict, createElement("small", "", program.note)),
    createProgressBar(program),
    describeFinish(program),
    formatTime(program.checkpoint_unix_ms),
    String(program.rollback_count),
    formatTime(program.deadline_unix_ms),
    describeMargin(program),
  ]);
}

function renderProgramTimes(programs) {
  const started = programs.filter((program) => program.start_unix_ms)
    .sort((first, second) => first.start_unix_ms - second.start_unix_ms);
  const rows = started.map((program) => addKey(program.id, [
    program.name,
    formatTime(program.start_unix_ms),
    ...[program.queue_ms, program.duration_ms, program.stall_ms, program.run_time_ns / 1e6].map(formatDuration),
    program.duration_ms ? (program.run_time_ns / 1e6 / program.duration_ms).toFixed(1) : "",
  ]));
  renderTable("program-times", ["Name", "Start", "Queued", "Duration", "Stalled", "Core time", "Mean cores"], rows,
    "No program has run.");
}

const sumIdleS = (time) => Object.values(time.idle_s).reduce((sum, idleS) => sum + idleS, 0);

function describeIdleCauses(time) {
  return Object.entries(time.idle_s).map(([cause, idleS]) => [cause, (100 * idleS) / sumIdleS(time)])
    .filter(([, percent]) => percent >= 1).sort((first, second) => second[1] - first[1])
    .map(([cause, percent]) => `${Math.round(percent)}% ${cause.replaceAll("_", " ")}`).join(", ");
}

function renderSiteTimes() {
  const filter = getElement("site-time-filter").value.toLowerCase();
  const rows = siteTimes.filter((time) => time.address.toLowerCase().includes(filter)).map((time) => addKey(time.address, [
    time.address,
    createBar(time.busy_s, time.busy_s + sumIdleS(time)),
    formatDuration(1000 * time.busy_s),
    formatDuration(1000 * sumIdleS(time)),
    describeIdleCauses(time),
  ]));
  renderTable("site-times", ["Site", "Busy", "Work", "Idle", "Idle by cause"], rows, "No site has worked.");
}

// Whole words take precedence, so that "late" does not find "latest", nor "desk1" the site desk10.
function filterEvents(filter) {
  const separateWords = (text) => ` ${text.toLowerCase().split(/[^\p{L}\p{N}]+/u).filter(Boolean).join(" ")} `;
  const matches = events.filter((event) => event.text.toLowerCase().includes(filter.toLowerCase()));
  const wordMatches = matches.filter((event) => separateWords(event.text).includes(separateWords(filter)));
  return wordMatches.length ? wordMatches : matches;
}

function renderEvents() {
  const matches = filterEvents(getElement("event-filter").value);
  const rows = matches.slice(-MAX_EVENT_ROW_COUNT).reverse().map((event) =>
    addKey(`${event.unix_ms} ${event.kind} ${event.address}${event.program_id}`,
      [formatTime(event.unix_ms), createElement("span", EVENT_CLASSES[event.kind] ?? "", event.text)]));
  if (matches.length > rows.length) rows.push(["", `The filter also searches ${matches.length - rows.length} earlier events.`]);
  renderTable("events", ["Time", "Event"], rows, "No events.");
}

function renderStatus(status) {
  const { compare } = new Intl.Collator("en", { numeric: true });
  sites = status.sites.sort((first, second) => compare(first.zone, second.zone) || compare(first.address, second.address));
  getElement("identity").textContent =
    `Cluster ${status.cluster_id.slice(0, 8)} · updated ${formatTime(status.unix_ms)}`;
  hasOutage = !status.has_quorum || !status.is_history_complete;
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
  renderProgramTimes(status.programs);
  siteTimes = status.site_times.sort((first, second) => compare(first.address, second.address));
  if (siteTimes.length) siteTimes.unshift({ address: "All sites", ...status.pool_time });
  renderSiteTimes();
  events = status.events;
  renderEvents();
  const leaves = sites.filter((site) => site.state === "leaving").map((site) =>
    [site.address, site.primary_shard_count + site.backup_shard_count, formatBytes(site.held_bytes)]);
  renderTable("leaves", ["Site", "Replicas remaining", "Data remaining"], leaves, "No site is leaving.");
  const hotItems = status.hot_items.map((item) => [item.description, item.requests_per_s.toFixed(1)]);
  renderTable("hot-items", ["Item", "Requests/s"], hotItems, "No item is requested repeatedly.");
}

function markResponseSlow() {
  // During an outage every response is slow, since the site waits for the others.
  if (!hasOutage) document.querySelector("main").className = "stale";
  if (getElement("health").className === "good") renderHealth("warning", "Waiting for this site's status");
}

async function refreshStatus() {
  const slowResponseTimer = setTimeout(markResponseSlow, SLOW_RESPONSE_MS);
  try {
    // fetch() refuses a URL that is relative to one with credentials.
    const url = new URL("status.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    renderStatus(JSON.parse(await response.text(), escapeLayoutControls));
    document.querySelector("main").className = "";
  } catch (error) {
    renderHealth("error", `No status from this site: ${error.message}`);
    document.querySelector("main").className = "stale";
  }
  clearTimeout(slowResponseTimer);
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
getElement("site-time-filter").oninput = renderSiteTimes;
pollStatus();
