// Keys in etcd. "1/" is the version of this layout, and numbers are big-endian so that they sort.
//
//   "1/h"                                                 -> stamp of the last write: the head
//   "1/d"                                                 -> digest of the head and all records: u64
//   "1/r" | key size: varint | key | stamp | piece: u32   -> up to 128 KiB of the key's value
//   stamp = epoch: u64 | sequence: u64
//
// Pieces with a stamp beyond the head are invisible. So a large write puts most of its pieces ahead of
// time, and its last transaction moves the head and deletes the older values.
//
// etcd does not check its database as it reads, and one member answers alone. Hence the digest. It is a sum
// of hashes, so a write updates it without reading the other records, and a missing record shows too.
#include "catalog/etcd/etcd_store.h"

#include "base/checksum.h"
#include "base/error.h"
#include "base/log.h"
#include "base/varint.h"

namespace prefixsort {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kDigestKey = "1/d";
constexpr std::string_view kRecordsBegin = "1/r";
constexpr std::string_view kRecordsEnd = "1/s";
constexpr size_t kPieceBytes = size_t{128} << 10;
constexpr size_t kTransactionBytes = size_t{256} << 10;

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

Json get(std::string_view key) { return {{"request_range", {{"key", to_base64(key)}}}}; }

// The value that a transaction's `index`th operation has read, or nothing.
std::string value_in(const Json& response, size_t index) {
  const Json& range = response.at("responses").at(index).at("response_range");
  return range.contains("kvs") ? bytes_field(range["kvs"].at(0), "value") : "";
}

Stamp head_in(const Json& response) {
  const std::string bytes = value_in(response, 0);
  ByteReader reader(bytes);
  return bytes.empty() ? Stamp() : take_stamp(reader);
}

// Reads the pieces a page at a time. etcd limits a page by count, not by size, and walks all the keys that
// are left for each. So pages grow while pieces are small, and one that turns out too large is read in short
// ones.
class Pager {
 public:
  Pager(EtcdClient& etcd, EtcdClient::KeepTrying keep_trying, uint64_t revision)
      : etcd_(etcd), keep_trying_(std::move(keep_trying)), revision_(revision) {}

  Json read_from(const std::string& key) {
    Json request = {{"key", to_base64(key)},
                    {"range_end", to_base64(kRecordsEnd)},
                    {"limit", pieces_},
                    {"revision", std::to_string(revision_)}};
    if (pieces_ > kShortPieces) {
      if (std::optional<Json> page = etcd_.try_call("kv/range", request, kMostBytes))
        return resize_after(std::move(*page));
      short_pages_ = pieces_ / kShortPieces;
      request["limit"] = kShortPieces;
    }
    return resize_after(etcd_.call("kv/range", request, keep_trying_));
  }

 private:
  static constexpr size_t kShortPieces = 16;
  static constexpr size_t kMostPieces = 512;
  static constexpr uint32_t kMostBytes = kShortPieces * kPieceBytes * 3 / 2;  // a short page fits, as base64

  Json resize_after(Json page) {
    if (!page.contains("kvs")) return page;
    size_t largest = 1;
    for (const Json& piece : page["kvs"]) largest = std::max(largest, piece.value("value", "").size());
    if (short_pages_ > 0) --short_pages_;
    const size_t fitting = short_pages_ > 0 ? 0 : std::min(kMostBytes / 2 / largest, 2 * pieces_);
    pieces_ = std::clamp(fitting, kShortPieces, kMostPieces);
    return page;
  }

  EtcdClient& etcd_;
  EtcdClient::KeepTrying keep_trying_;
  uint64_t revision_;
  size_t pieces_ = kShortPieces;  // in the next page
  size_t short_pages_ = 0;        // until a page that has failed is read
};

// The lease has connections of its own, so it lasts even if this node can open no others.
EtcdClient::KeepTrying while_worth_leading(const Lease& lease) {
  constexpr int64_t kWriteMs = 15'000;
  return [is_held = lease.while_held(), has_time = for_ms(kWriteMs)] { return is_held() && has_time(); };
}

}  // namespace

EtcdStore::Snapshot EtcdStore::snapshot() {
  const Json response = etcd_.call("kv/txn",
                                   {{"compare", Json::array({lease_.guard()})},
                                    {"success", Json::array({get(kEtcdHeadKey), get(kDigestKey)})}},
                                   lease_.while_held());
  if (!response.value("succeeded", false)) fail(Fault::kStale, "this node no longer leads");
  const std::string digest = value_in(response, 1);
  ByteReader reader(digest);
  return {head_in(response), number_field(response.at("header"), "revision"),
          digest.empty() ? std::nullopt : std::optional(take_number(reader))};
}

EtcdStore::Contents EtcdStore::load() {
  const size_t members = access_.addresses.size();
  const size_t first = access_.preferred;
  for (size_t attempt = 0;;) {
    const Snapshot now = snapshot();
    Contents contents{.head = now.head, .is_proven = attempt == 0 && now.digest.has_value()};
    try {
      const auto keep = [&](std::string key, std::string value) {
        contents.records.emplace(std::move(key), std::move(value));
      };
      scan(now, keep, &contents.leftovers);
      return contents;
    } catch (const Error& error) {
      if (error.fault() != Fault::kCorrupt) throw;
      log("etcd_damaged", "the member at {}: {}", access_.addresses[access_.preferred], error.what());
    }
    if (++attempt == members) return {.head = now.head, .is_damaged = true};
    access_.preferred = (first + attempt) % members;
  }
}

void EtcdStore::scan(const Snapshot& snapshot, const Visit& visit, std::vector<std::string>* leftovers) {
  hashes_.clear();
  sum_ = 0;
  std::string key;
  std::string value;
  const auto end_record = [&] {
    if (value.empty()) return;
    note(key, value);
    visit(key, std::exchange(value, {}));
  };
  std::string next(kRecordsBegin);
  Pager pager(etcd_, lease_.while_held(), snapshot.revision);
  for (bool more = true; more;) {
    const Json page = pager.read_from(next);
    more = page.value("more", false);
    if (!page.contains("kvs")) break;
    for (const Json& piece : page["kvs"]) {
      const std::string name = bytes_field(piece, "key");
      if (name < next) fail(Fault::kCorrupt, "etcd's keys are out of order");
      next = name + '\0';
      ByteReader reader(std::string_view(name).substr(kRecordsBegin.size()));
      const std::string_view owner = reader.sized();
      if (take_stamp(reader) > snapshot.head) {
        if (leftovers != nullptr) leftovers->push_back(name);
        continue;
      }
      if (owner != key) end_record();
      key = owner;
      value += bytes_field(piece, "value");
    }
  }
  end_record();
  if (snapshot.digest && *snapshot.digest != digest_at(snapshot.head))
    fail(Fault::kCorrupt, "etcd's records do not match their digest");
}

void EtcdStore::note(const std::string& key, std::string_view value) {
  const uint64_t key_hash = checksum(key);
  if (const auto old = hashes_.extract(key_hash)) sum_ -= old.mapped();
  if (!value.empty()) sum_ += hashes_[key_hash] = checksum(value, key_hash);
}

uint64_t EtcdStore::digest_at(Stamp head) const { return sum_ + checksum(encode(head)); }

void EtcdStore::write(Stamp from, Stamp to, const RecordMap& changes, Charge charge,
                      const std::vector<std::string>& leftovers) {
  Json operations = Json::array();
  for (const std::string& name : leftovers) operations.push_back(erase(name, {}));
  size_t pending_bytes = 0;
  for (const auto& [key, value] : changes) {
    note(key, value);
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
  hashes_.clear();
  sum_ = 0;
  transact(from, to, Json::array({erase(kRecordsBegin, kRecordsEnd)}), {});
}

void EtcdStore::transact(Stamp from, Stamp to, Json operations, Charge charge) {
  if (to != from) {
    operations.push_back(put(kEtcdHeadKey, encode(to)));
    operations.push_back(put(kDigestKey, big_endian(digest_at(to), 8)));
  }
  const Json response = etcd_.call("kv/txn",
                                   {{"compare", Json::array({lease_.guard(), head_is(from)})},
                                    {"success", std::move(operations)},
                                    {"failure", Json::array({get(kEtcdHeadKey)})}},
                                   while_worth_leading(lease_), charge);
  if (response.value("succeeded", false)) return;
  const bool earlier_attempt_landed = to != from && head_in(response) == to;
  if (!earlier_attempt_landed) fail(Fault::kStale, "etcd has a later leader, or has lost a write");
}

}  // namespace prefixsort
