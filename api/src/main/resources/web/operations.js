// The operations page. Text from the API only ever becomes text nodes, never markup.

/**
 * @typedef {object} Propagation
 * @property {number} window_seconds
 * @property {number} sample_count
 * @property {number | null} p50_ms
 * @property {number | null} p90_ms
 * @property {number | null} p99_ms
 * @property {number | null} max_ms
 * @property {number | null} last_sample_age_ms
 *
 * @typedef {{name: string, parent: string | null, position: number, lag_ms: number,
 *   reachable: boolean, drained: boolean, serving: boolean}} Edge
 * @typedef {{partition: number, lag: number, waiting_ms: number | null,
 *   builder: string | null}} Partition
 * @typedef {{stage: string, state: string, waiting_ms: number, detail: string}} Stage
 * @typedef {{api_node: string, stages: Stage[], propagation: Propagation,
 *   builds_by_scope: Record<string, number>, partitions: Partition[] | null, edges: Edge[]}} Cluster
 * @typedef {{id: string, name: string, account: string, status: string,
 *   build: {state: string, reason: string | null, progress: number}}} Zone
 * @typedef {{zones: Zone[], next_cursor: string | null}} ZonePage
 * @typedef {{scope: string, reason: string, from_version: number, to_version: number,
 *   event_count: number, rows_read: number, keys_written: number,
 *   changed_at: string | null, built_at: string | null, applied_at: string | null}} Build
 * @typedef {{import_id: string, zone_id: string, zone_name: string, phase: string,
 *   progress: number, created_at: string}} ImportJob
 * @typedef {Node | string} Content
 */

const TOKEN_KEY = "sablewire-operator-token";
const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 7000;
const MAX_SAMPLE_AGE_MS = 10000;
const MAX_ROWS = 50;
const MAX_ZONES_OF_NAME = 10;

/** The API did not accept the token as the operator's. */
class AuthenticationError extends Error {}

/** Counts the sign-outs, so that a reply to an earlier request is discarded. */
let sessionNumber = 0;
let hasFigures = false;

/** @type {(id: string) => HTMLElement} */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(id: string) => HTMLInputElement} */
const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/** @type {(value: number) => string} */
const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 1 });

/** @type {(milliseconds: number) => string} */
const formatSeconds = (milliseconds) => `${formatNumber(milliseconds / 1000)} s`;

/** @type {(tag: string, className: string, ...children: Content[]) => HTMLElement} */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Replaces only the nodes that differ, which keeps the user's selection in the others.
 * @type {(parent: Node, children: Node[]) => void}
 */
function updateChildren(parent, children) {
  while (parent.childNodes.length > children.length) {
    parent.lastChild?.remove();
  }
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) {
      parent.appendChild(child);
    } else if (current.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(current, [...child.childNodes]);
    } else {
      current.replaceWith(child);
    }
  });
}

/** @type {(id: string, ...children: Node[]) => void} */
const renderContent = (id, ...children) => updateChildren(getElement(id), children);

/** @type {(text: string) => HTMLElement} */
const createNote = (text) => createElement("p", "note", text);

/** @type {(state: string) => HTMLElement} */
const createState = (state) => createElement("span", state, state);

/** @type {(fraction: number) => HTMLElement} */
function createProgress(fraction) {
  const bar = document.createElement("progress");
  bar.value = fraction;
  return createElement("span", "", bar, ` ${formatNumber(100 * fraction)}%`);
}

/** @type {(headers: string[], rows: Content[][], emptyText: string) => HTMLElement} */
function createTable(headers, rows, emptyText) {
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const bodyRows = rows.map((cells) => createRow("td", cells));
  return rows.length === 0
    ? createNote(emptyText)
    : createElement("table", "", createRow("th", headers), ...bodyRows);
}

/** @type {<T>(path: string) => Promise<T>} */
async function fetchJson(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ([401, 403].includes(response.status) ? AuthenticationError : Error)(body.detail);
  }
  return body;
}

/** @type {(stages: Stage[]) => void} */
function renderStages(stages) {
  /** @type {(stage: Stage) => string} */
  const formatName = ({ stage }) => stage.replace("_", " ");
  const rows = stages.map((stage) => [
    formatName(stage),
    createState(stage.state),
    stage.state === "unknown" ? "–" : formatSeconds(stage.waiting_ms),
    stage.detail,
  ]);
  renderContent("stages", createTable(["Stage", "State", "Longest wait", "Detail"], rows, ""));
  const stalls = stages
    .filter(({ state }) => state === "stalled")
    .map((stage) => {
      const duration = stage.waiting_ms > 0 ? ` for ${formatSeconds(stage.waiting_ms)}` : "";
      return `Changes have waited at the ${formatName(stage)}${duration}.`;
    });
  getElement("stall").hidden = stalls.length === 0;
  getElement("stall").textContent = stalls.join(" ");
}

/** @type {(cluster: Cluster) => void} */
function renderPropagation({ propagation, api_node, stages }) {
  // During a stall the window still holds the samples from before it.
  const isStalled = stages.some(({ state }) => state === "stalled");
  const sampleAge = propagation.last_sample_age_ms ?? 0;
  const isOutdated = sampleAge > MAX_SAMPLE_AGE_MS;
  getElement("propagation").className = isStalled ? "stalled" : isOutdated ? "outdated" : "";
  const percentiles = {
    p50: propagation.p50_ms,
    p90: propagation.p90_ms,
    p99: propagation.p99_ms,
    max: propagation.max_ms,
  };
  renderContent(
    "propagation",
    ...Object.entries(percentiles).map(([label, value]) => {
      const text = isStalled ? "stalled" : value === null ? "–" : `${formatNumber(value)} ms`;
      return createElement(
        "div",
        "",
        createElement("dt", "", label),
        createElement("dd", "", text),
      );
    }),
  );
  getElement("propagation-note").textContent =
    `From submission until every reachable edge node serves the change. Sampled writes through ` +
    `${api_node} in the last ${propagation.window_seconds} s: ${propagation.sample_count}.` +
    (isOutdated ? ` The latest is ${formatSeconds(sampleAge)} old.` : "");
}

/** @type {(counts: Record<string, number>) => void} */
function renderBuildMix(counts) {
  const totalCount = Object.values(counts).reduce((sum, count) => sum + count, 0);
  const rows = Object.entries(counts).map(([scope, count]) => [
    scope,
    formatNumber(count),
    createProgress(count / Math.max(1, totalCount)),
  ]);
  renderContent(
    "build-mix",
    createTable(["Scope", "Builds", "Share"], rows, ""),
    createNote("Since the longest-running root edge node started."),
  );
}

/** @type {(partitions: Partition[] | null) => void} */
function renderPartitions(partitions) {
  const rows = (partitions ?? []).map(({ partition, lag, waiting_ms, builder }) => [
    String(partition),
    formatNumber(lag),
    builder ?? createState("unassigned"),
    waiting_ms === null ? "" : formatSeconds(waiting_ms),
  ]);
  const headers = ["Partition", "Uncommitted events", "Builder", "Longest wait"];
  renderContent("partitions", createTable(headers, rows, "Kafka does not answer."));
}

/** @type {(edges: Edge[]) => void} */
function renderEdges(edges) {
  const childrenByParent = Map.groupBy(edges, (edge) => edge.parent);
  const remaining = new Set(edges);
  /** @type {Content[][]} */
  const rows = [];
  /** @type {(edge: Edge, depth: number) => void} */
  function addSubtree(edge, depth) {
    if (!remaining.delete(edge)) {
      return;
    }
    const prefix = depth === 0 ? "" : `${"    ".repeat(depth - 1)}└─ `;
    rows.push([
      createElement("span", "tree", prefix + edge.name),
      createState(
        !edge.reachable
          ? "unreachable"
          : edge.drained
            ? "drained"
            : edge.serving
              ? "serving"
              : "starting",
      ),
      edge.reachable ? `${formatNumber(edge.lag_ms)} ms` : "–",
      formatNumber(edge.position),
    ]);
    for (const child of childrenByParent.get(edge.name) ?? []) {
      addSubtree(child, depth + 1);
    }
  }
  // Roots first, then any node whose last reported parent is unknown.
  for (const edge of [...(childrenByParent.get(null) ?? []), ...edges]) {
    addSubtree(edge, 0);
  }
  renderContent(
    "edges",
    createTable(["Node", "State", "Lag", "Log position"], rows, "No edge node has reported."),
  );
}

/** @type {(zoneId: string, name: string) => HTMLElement} */
function createZoneLink(zoneId, name) {
  const link = createElement("a", "", name);
  link.setAttribute("href", `#${zoneId}`);
  return link;
}

/** @type {() => Promise<HTMLElement[]>} */
async function loadImports() {
  /** @type {{imports: ImportJob[]}} */
  const { imports } = await fetchJson("/v1/imports");
  const rows = imports.map((job) => [
    createZoneLink(job.zone_id, job.zone_name),
    job.import_id,
    job.phase,
    ["loading", "distributing"].includes(job.phase) ? createProgress(job.progress) : "",
    new Date(job.created_at).toLocaleString(),
  ]);
  return [createTable(["Zone", "Import", "Phase", "Progress", "Started"], rows, "None.")];
}

/** @type {() => Promise<HTMLElement[]>} */
async function loadFlaggedZones() {
  /** @type {ZonePage[]} */
  const pages = await Promise.all(
    ["failed", "delayed"].map((state) =>
      fetchJson(`/v1/zones?build_state=${state}&limit=${MAX_ROWS}`),
    ),
  );
  const rows = pages
    .flatMap((page) => page.zones)
    .map(({ id, name, account, build }) => [
      createZoneLink(id, name),
      account,
      createState(build.state),
      createProgress(build.progress),
      build.reason ?? "",
    ]);
  const table = createTable(["Zone", "Account", "State", "Progress", "Reason"], rows, "None.");
  return pages.some((page) => page.next_cursor !== null)
    ? [table, createNote("The list is incomplete; page through /v1/zones?build_state= for all.")]
    : [table];
}

/** @type {(zoneId: string, title: string) => Promise<HTMLElement>} */
async function loadBuildTable(zoneId, title) {
  /** @type {{builds: Build[]}} */
  const { builds } = await fetchJson(`/v1/zones/${zoneId}/builds?limit=${MAX_ROWS}`);
  const counts = ["Events", "Rows read", "Keys written"];
  const headers = ["Scope", "Reason", "Versions", ...counts, "Applied", "After last change"];
  const rows = builds.map((build) => {
    const time = build.applied_at ?? build.built_at;
    return [
      build.scope,
      build.reason,
      `${build.from_version} → ${build.to_version}`,
      ...[build.event_count, build.rows_read, build.keys_written].map(formatNumber),
      time === null ? "–" : new Date(time).toLocaleString(),
      time === null || build.changed_at === null
        ? "–"
        : `${formatNumber(Math.max(0, Date.parse(time) - Date.parse(build.changed_at)))} ms`,
    ];
  });
  const table = createTable(headers, rows, "No retained build.");
  return createElement("div", "", createElement("h3", "", title), table);
}

/** Loads the builds of the zone id or name in the URL fragment. @type {() => Promise<HTMLElement[]>} */
async function loadBuilds() {
  const query = decodeURIComponent(location.hash.slice(1));
  if (query === "") {
    return [];
  }
  if (/^\d+$/.test(query)) {
    return [await loadBuildTable(query, `Zone ${query}`)];
  }
  const zones = await listZonesOfName(query);
  const tables = await Promise.all(
    zones
      .toSorted(
        (first, second) => Number(second.status === "active") - Number(first.status === "active"),
      )
      .slice(0, MAX_ZONES_OF_NAME)
      .map(({ id, name, account, status }) =>
        loadBuildTable(id, `${name} (account ${account}, ${status}, id ${id})`),
      ),
  );
  if (zones.length > tables.length) {
    return [...tables, createNote(`${zones.length - tables.length} more zones have this name.`)];
  }
  return zones.length === 0 ? [createNote(`No zone is named ${query}.`)] : tables;
}

/** @type {(name: string, cursor?: string) => Promise<Zone[]>} */
async function listZonesOfName(name, cursor) {
  const parameters = new URLSearchParams({ name, ...(cursor && { cursor }) });
  /** @type {ZonePage} */
  const { zones, next_cursor } = await fetchJson(`/v1/zones?${parameters}`);
  return next_cursor === null ? zones : [...zones, ...(await listZonesOfName(name, next_cursor))];
}

/** Shows a failure inside its own section. @type {(id: string, loader: () => Promise<HTMLElement[]>) => Promise<void>} */
async function refreshSection(id, loader) {
  const fragment = location.hash;
  const session = sessionNumber;
  const children = await loader().catch((error) => [createElement("p", "failed", error.message)]);
  if (fragment === location.hash && session === sessionNumber) {
    renderContent(id, ...children);
  }
}

/** @type {(isSignedIn: boolean, errorText: string) => void} */
function showView(isSignedIn, errorText) {
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  getElement("dashboard").hidden = !isSignedIn;
  getElement("update-time").hidden = !isSignedIn;
  getElement("error").hidden = errorText === "";
  getElement("error").textContent = errorText;
  getElement("dashboard").className = errorText === "" ? "" : "outdated";
}

/** @type {(errorText: string) => void} */
function signOut(errorText) {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionNumber++;
  hasFigures = false;
  const figures = document.querySelectorAll("#update-time, #dashboard :is(div, dl, p)[id]");
  for (const element of figures) {
    element.replaceChildren();
  }
  showView(false, errorText);
}

/** @type {() => Promise<void>} */
async function refreshCluster() {
  const session = sessionNumber;
  try {
    /** @type {Cluster} */
    const cluster = await fetchJson("/v1/cluster");
    if (session !== sessionNumber) {
      return;
    }
    hasFigures = true;
    renderStages(cluster.stages);
    renderPropagation(cluster);
    renderBuildMix(cluster.builds_by_scope);
    renderPartitions(cluster.partitions);
    renderEdges(cluster.edges);
    getElement("update-time").textContent = `Updated ${new Date().toLocaleTimeString()}`;
    showView(true, "");
  } catch (error) {
    if (session !== sessionNumber) {
      return;
    }
    if (error instanceof AuthenticationError) {
      signOut(error.message);
    } else if (hasFigures) {
      showView(true, `The figures are out of date. ${error}`);
    } else {
      signOut(`Cannot sign in, because the API node does not answer. ${error}`);
    }
  }
}

/** Each runs in its own loop, so that a source that hangs delays no other. */
const REFRESHERS = [
  refreshCluster,
  () => refreshSection("imports", loadImports),
  () => refreshSection("flagged-zones", loadFlaggedZones),
  () => refreshSection("builds", loadBuilds),
];

/** @type {(refresh: () => Promise<void>) => Promise<void>} */
async function refreshPeriodically(refresh) {
  while (true) {
    if (!document.hidden && sessionStorage.getItem(TOKEN_KEY) !== null) {
      await refresh();
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getInput("token").value.trim();
  getInput("token").value = "";
  // The browser would refuse the header, which looks like a network error.
  if (/[^ -~]/.test(token)) {
    signOut("A token has only ASCII characters.");
    return;
  }
  sessionStorage.setItem(TOKEN_KEY, token);
  for (const refresh of REFRESHERS) {
    refresh();
  }
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("zone-search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = encodeURIComponent(getInput("zone-query").value.trim());
});
addEventListener("hashchange", () => {
  getInput("zone-query").value = decodeURIComponent(location.hash.slice(1));
  renderContent("builds");
  if (sessionStorage.getItem(TOKEN_KEY) !== null) {
    refreshSection("builds", loadBuilds);
  }
});

showView(sessionStorage.getItem(TOKEN_KEY) !== null, "");
await Promise.all(REFRESHERS.map(refreshPeriodically));
