// Keys in etcd. "1/" is the version of this layout, and numbers are big-endian so that they sort.
//
//   "1/h"                                                 -> stamp of the last write: the head
//   "1/r" | key size: varint | key | stamp | piece: u32   -> up to 128 KiB of the key's value
//   stamp = epoch: u64 | sequence: u64
//
// Pieces with a stamp beyond the head are invisible. So a large write puts most of its pieces ahead of
// time, and its last transaction moves the head and deletes the older values.
#include "catalog/etcd_store.h"

#include "base/error.h"
#include "base/varint.h"

namespace prefixsort {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kRecordsBegin = "1/r";
constexpr std::string_view kRecordsEnd = "1/s";
constexpr size_t kPieceBytes = size_t{128} << 10;
constexpr size_t kTransactionBytes = size_t{256} << 10;
constexpr size_t kPiecesPerPage = 16;

std::string big_endian(uint64_t value, size_t size) {
  std::string bytes(size, '\0');
  for (size_t at = size; at-- > 0; value >>= 8) bytes[at] = static_cast<char>(value);
  return bytes;
}

uint64_t take_number(ByteReader& reader) {
  uint64_t value = 0;
  for (const char byte : reader.bytes(sizeof value)) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

std::string encode(Stamp stamp) { return big_endian(stamp.epoch, 8) + big_endian(stamp.sequence, 8); }

Stamp take_stamp(ByteReader& reader) { return {take_number(reader), take_number(reader)}; }

std::string prefix_of(const std::string& key) {
  std::string prefix(kRecordsBegin);
  append_varint(prefix, key.size());
  return prefix + key;
}

Json put(std::string_view key, std::string_view value) {
  return {{"request_put", {{"key", to_base64(key)}, {"value", to_base64(value)}}}};
}

Json erase(std::string_view begin, std::string_view end) {
  return {{"request_delete_range", {{"key", to_base64(begin)}, {"range_end", to_base64(end)}}}};
}

Json head_is(Stamp stamp) {
  if (stamp == Stamp{}) return {{"key", to_base64(kEtcdHeadKey)}, {"target", "VERSION"}, {"version", 0}};
  return {{"key", to_base64(kEtcdHeadKey)}, {"target", "VALUE"}, {"value", to_base64(encode(stamp))}};
}

Json read_head() { return Json::array({{{"request_range", {{"key", to_base64(kEtcdHeadKey)}}}}}); }

Stamp head_in(const Json& response) {
  const Json& range = response.at("responses").at(0).at("response_range");
  if (!range.contains("kvs")) return {};
  const std::string bytes = bytes_field(range["kvs"].at(0), "value");
  ByteReader reader(bytes);
  return take_stamp(reader);
}

}  // namespace

EtcdStore::Snapshot EtcdStore::snapshot() {
  const Json response = etcd_.call(
      "kv/txn", {{"compare", Json::array({lease_.guard()})}, {"success", read_head()}}, lease_.while_held());
  if (!response.value("succeeded", false)) fail(Fault::kStale, "this node no longer leads");
  return {head_in(response), number_field(response.at("header"), "revision")};
}

std::vector<std::string> EtcdStore::scan(const Snapshot& snapshot, const Visit& visit) {
  return scan(snapshot, std::string(kRecordsBegin), kRecordsEnd, visit);
}

std::string EtcdStore::read(const Snapshot& snapshot, const std::string& key) {
  std::string found;
  scan(snapshot, prefix_of(key), prefix_of(key) + '\xff',
       [&](const std::string&, std::string value) { found = std::move(value); });
  return found;
}

std::vector<std::string> EtcdStore::scan(const Snapshot& snapshot, std::string begin, std::string_view end,
                                         const Visit& visit) {
  std::vector<std::string> leftovers;
  std::string key;
  std::string value;
  std::string next = std::move(begin);
  for (bool more = true; more;) {
    const Json page = etcd_.call("kv/range",
                                 {{"key", to_base64(next)},
                                  {"range_end", to_base64(end)},
                                  {"limit", kPiecesPerPage},
                                  {"revision", std::to_string(snapshot.revision)}},
                                 lease_.while_held());
    more = page.value("more", false);
    if (!page.contains("kvs")) break;
    for (const Json& piece : page["kvs"]) {
      const std::string name = bytes_field(piece, "key");
      next = name + '\0';
      ByteReader reader(std::string_view(name).substr(kRecordsBegin.size()));
      const std::string_view owner = reader.sized();
      if (take_stamp(reader) > snapshot.head) {
        leftovers.push_back(name);
        continue;
      }
      if (owner != key && !value.empty()) visit(key, std::exchange(value, {}));
      key = owner;
      value += bytes_field(piece, "value");
    }
  }
  if (!value.empty()) visit(key, std::move(value));
  return leftovers;
}

void EtcdStore::write(Stamp from, Stamp to, const RecordMap& changes, Charge charge,
                      const std::vector<std::string>& leftovers) {
  Json operations = Json::array();
  for (const std::string& name : leftovers) operations.push_back(erase(name, {}));
  size_t pending_bytes = 0;
  for (const auto& [key, value] : changes) {
    const std::string name = prefix_of(key) + encode(to);
    for (size_t at = 0; at < value.size(); at += kPieceBytes) {
      if (pending_bytes >= kTransactionBytes) {
        transact(from, from, std::exchange(operations, Json::array()), charge);
        pending_bytes = 0;
      }
      const std::string_view piece = std::string_view(value).substr(at, kPieceBytes);
      operations.push_back(put(name + big_endian(at / kPieceBytes, 4), piece));
      pending_bytes += name.size() + piece.size();
    }
  }
  // An empty catalogue has no older values, and a rebuild may have more keys than one transaction takes.
  if (from.epoch != 0)
    for (const auto& [key, value] : changes)
      operations.push_back(erase(prefix_of(key), prefix_of(key) + encode(to)));
  transact(from, to, std::move(operations), charge);
}

void EtcdStore::clear(Stamp from, Stamp to) {
  transact(from, to, Json::array({erase(kRecordsBegin, kRecordsEnd)}), {});
}

void EtcdStore::transact(Stamp from, Stamp to, Json operations, Charge charge) {
  if (to != from) operations.push_back(put(kEtcdHeadKey, encode(to)));
  const Json response = etcd_.call("kv/txn",
                                   {{"compare", Json::array({lease_.guard(), head_is(from)})},
                                    {"success", std::move(operations)},
                                    {"failure", read_head()}},
                                   lease_.while_held(), charge);
  if (response.value("succeeded", false)) return;
  const bool earlier_attempt_landed = to != from && head_in(response) == to;
  if (!earlier_attempt_landed) fail(Fault::kStale, "etcd has a later leader, or has lost a write");
}

}  // namespace prefixsort
