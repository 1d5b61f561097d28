// Exercises the official Cloudflare SDK. Usage: node sdk-client.mjs BASE_URL TOKEN ZONE_NAME
import assert from "node:assert/strict";
import Cloudflare from "cloudflare";

const [baseURL, apiToken, zoneName] = process.argv.slice(2);
assert.match(baseURL, /^http:\/\/127\.0\.0\.1:/);
const client = new Cloudflare({ baseURL, apiToken, maxRetries: 0 });
const { records } = client.dns;

const zone = await client.zones.create({ name: zoneName, account: {}, type: "full" });
const zone_id = zone.id;
assert.match(zone_id, /^[0-9a-f]{32}$/);
await assert.rejects(client.zones.activationCheck.trigger({ zone_id }), { status: 403 });
assert.equal((await client.zones.get({ zone_id })).status, "pending");

/**
 * @param {Omit<Cloudflare.DNS.RecordListParams, "zone_id">} query
 * @returns {Promise<Cloudflare.DNS.RecordResponse[]>}
 */
async function listRecords(query) {
  const found = [];
  for await (const record of records.list({ zone_id, ...query })) {
    found.push(record);
  }
  return found;
}

/** @type {{ name: string, type: "A", ttl: number, content: string }[]} */
const posts = Array.from({ length: 25 }, (_, index) => ({
  name: `host-${index}`,
  type: "A",
  ttl: 60,
  content: `192.0.2.${index}`,
}));
const created = (await records.batch({ zone_id, posts })).posts ?? [];
const listedIds = (await listRecords({ per_page: 10 })).map((record) => record.id);
assert.deepEqual(listedIds.sort(), created.map((record) => record.id).sort());
assert.equal((await listRecords({ name: { startswith: "host-2" } })).length, 6);

const { id } = created[0];
await records.edit(id, { zone_id, ...posts[0], content: "192.0.2.99", comment: "moved" });
const [edited] = await listRecords({ comment: { contains: "MOVE" } });
assert.deepEqual([edited.id, edited.content], [id, "192.0.2.99"]);
await assert.rejects(records.update(id, { zone_id, ...posts[0], proxied: true }), /proxying/);
await records.delete(id, { zone_id });
await assert.rejects(records.get(id, { zone_id }), { status: 404 });

const imported = await records.import({ zone_id, file: 'note 60 IN TXT "é"\n' });
assert.equal(imported.recs_added, 1);
assert.match(await records.export({ zone_id }), /TXT\t"\\195\\169"/);

await client.dns.settings.zone.edit({ zone_id, flatten_all_cnames: true, soa: { min_ttl: 61 } });
const settings = await client.dns.settings.zone.get({ zone_id });
assert.deepEqual([settings.flatten_all_cnames, settings.soa.min_ttl], [true, 61]);

await client.zones.delete({ zone_id });
assert.deepEqual((await client.zones.list({ name: zoneName })).result, []);
