#include "leader/records.h"

#include <set>

#include "base/checksum.h"
#include "base/varint.h"
#include "delta/hidden_urls.h"
#include "format/codec.h"
#include "job/versions.h"

namespace prefixsort {
namespace {

constexpr char kVersion = 1;
constexpr char kPackedVersion = 2;
constexpr char kTableVersion = 3;

template <typename Value>
const Value& find_named(const std::map<std::string, Value>& named, const char* what,
                        const std::string& name) {
  const auto found = named.find(name);
  if (found == named.end())
    fail(Fault::kMissing, "there is no {} named {}; `prefixsort ls` shows them", what, name);
  return found->second;
}

pb::Table parse_table(std::string_view value) {
  if (value[0] == kTableVersion) return parse<pb::Table>(value.substr(1));
  pb::Table table;
  add_version(table, ByteReader(value.substr(1)).varint());
  return table;
}

Ids layers_in(std::string_view content) {
  const auto manifest = parse<pb::Manifest>(content);
  return {manifest.layers().begin(), manifest.layers().end()};
}

uint64_t parsed_bytes(const Records::Takedown& one) {
  constexpr uint64_t kEntryBytes = 600;
  constexpr uint64_t kReachBytes = 200;
  return kEntryBytes + (kReachBytes * one.record.reaches_size()) + one.record.reason().size() +
         (2 * (one.hidden.keys.bytes() + one.hidden.prefixes.bytes() + one.hidden.urls.bytes()));
}

}  // namespace

std::string Records::key_of(std::string_view kind, uint64_t job) { return fmt::format("{}/{:x}", kind, job); }

Records::Change& Records::Change::put(std::string_view kind, uint64_t job,
                                      const google::protobuf::MessageLite& message) {
  // These grow with the ranges or the nodes, and leave the leader once for each keeper while a client waits.
  constexpr size_t kWorthPackingBytes = 16 << 10;
  if (kind == "manifest" || kind == "layer" || kind == "plan" || kind == "report") {
    const size_t bytes = message.ByteSizeLong();
    if (bytes >= kWorthPackingBytes && bytes <= kMaxMessageBytes) return put_packed(kind, job, message);
  }
  return put_readable(key_of(kind, job), kVersion + message.SerializeAsString(), message);
}

Records::Change& Records::Change::put_packed(std::string_view kind, uint64_t job,
                                             const google::protobuf::MessageLite& message) {
  std::string value(1, kPackedVersion);
  pack(message.SerializeAsString(), Codec::kBalanced, value);
  return put_readable(key_of(kind, job), std::move(value), message);
}

// Each new leader parses the records, so one that cannot be read would end all elections.
Records::Change& Records::Change::put_readable(std::string key, std::string value,
                                               const google::protobuf::MessageLite& message) {
  if (!std::unique_ptr<google::protobuf::MessageLite>(message.New())->ParseFromString(content_of(value)))
    fail(Fault::kFailed, "the record {} could not be read back, and was not written", key);
  values_[std::move(key)] = std::move(value);
  return *this;
}

Records::Change& Records::Change::drop(std::string_view kind, uint64_t job) {
  values_[key_of(kind, job)].clear();
  return *this;
}

Records::Change& Records::Change::put_table(const std::string& name, const pb::Table& table) {
  values_["table/" + name] = table.versions().empty() ? "" : kTableVersion + table.SerializeAsString();
  return *this;
}

Records::Change& Records::Change::put_dataset(const std::string& name, uint64_t job) {
  std::string& value = values_["dataset/" + name];
  if (job != 0) append_varint(value = kVersion, job);
  return *this;
}

Records::Records(std::unique_ptr<Catalog::Term> term, std::mutex& state_mutex)
    : term_(std::move(term)), state_mutex_(state_mutex) {
  for (Catalog::Records stored = term_->take_records(); !stored.empty(); stored.erase(stored.begin()))
    apply(stored.begin()->first, stored.begin()->second);
  for (const uint64_t job : jobs_with("restored")) admit_takedowns(job);
}

std::string Records::content_of(std::string_view value) {
  if (value[0] == kVersion) return std::string(value.substr(1));
  std::string content;
  unpack(value.substr(1), kMaxMessageBytes, content);
  return content;
}

uint64_t Records::memory_bytes_of(std::string_view key, uint64_t value_bytes) {
  constexpr uint64_t kEntryBytes = 160;
  constexpr uint64_t kJobBytes = 700;
  constexpr uint64_t kKeptVersionBytes = 2500;
  if (key.starts_with("job/")) return kJobBytes + (2 * value_bytes);
  if (key.starts_with("appended/")) return kEntryBytes + (4 * value_bytes);
  if (key.starts_with("view/")) return (3 * kEntryBytes) + (8 * value_bytes);
  // A kept version has these parsed too.
  if (key.starts_with("manifest/") || key.starts_with("layer/") || key.starts_with("chunks/"))
    return kKeptVersionBytes + (6 * value_bytes);
  return kEntryBytes + ((key.starts_with("plan/") || key.starts_with("table/") ? 3 : 1) * value_bytes);
}

uint64_t Records::held_bytes(const std::string& key) const {
  const std::string name = key.substr(key.find('/') + 1);
  if (key.starts_with("job/")) {
    const auto found = jobs_.find(std::stoull(name, nullptr, 16));
    return found == jobs_.end() ? 0 : memory_bytes_of(key, found->second.ByteSizeLong());
  }
  if (key.starts_with("table/"))
    return tables_.contains(name) ? memory_bytes_of(key, table(name).ByteSizeLong()) : 0;
  if (key.starts_with("dataset/")) return datasets_.contains(name) ? memory_bytes_of(key, 0) : 0;
  if (!values_.contains(key)) return 0;
  const std::string_view value = values_.at(key);
  const bool is_parsed =
      key.starts_with("manifest/") || key.starts_with("layer/") || key.starts_with("plan/");
  return memory_bytes_of(
      key, is_parsed && value[0] == kPackedVersion ? unpacked_bytes_of(value.substr(1)) : value.size());
}

void Records::apply(const std::string& key, std::string_view value) {
  const bool present = !value.empty();
  if (present && (value[0] < kVersion || value[0] > kTableVersion))
    fail(Fault::kCorrupt, "the record {} is of a later version; upgrade this node", key);
  const std::string name = key.substr(key.find('/') + 1);
  memory_bytes_ -= held_bytes(key);
  if (key.starts_with("job/")) {
    const uint64_t id = std::stoull(name, nullptr, 16);
    if (present) jobs_[id] = parse<pb::JobRecord>(content_of(value));
    if (!present) jobs_.erase(id);
  } else if (key.starts_with("table/")) {
    tables_.erase(name);
    if (present) tables_[name] = parse_table(value);
  } else if (key.starts_with("dataset/")) {
    datasets_.erase(name);
    if (present) datasets_[name] = ByteReader(value.substr(1)).varint();
  } else {
    if (key.starts_with("takedown/")) unindex_takedown(std::stoull(name, nullptr, 16));
    if (key.starts_with("view/") && values_.contains(key))
      views_.erase(parse<pb::View>(content_of(values_.at(key))).name());
    if (key.starts_with("manifest/")) {
      const uint64_t job = std::stoull(name, nullptr, 16);
      layers_below_.erase(job);
      if (Ids layers = present ? layers_in(content_of(value)) : Ids(); !layers.empty())
        layers_below_[job] = std::move(layers);
    }
    values_.erase(key);
    if (present) values_[key] = value;
    if (present && key.starts_with("takedown/")) index_takedown(parse<pb::Takedown>(content_of(value)));
    if (present && key.starts_with("restored/")) admit_takedowns(std::stoull(name, nullptr, 16));
    if (present && key.starts_with("view/")) {
      const auto view = parse<pb::View>(content_of(value));
      views_[view.name()] = view;
    }
  }
  memory_bytes_ += held_bytes(key);
}

std::map<std::string, uint64_t> Records::ids_of(const pb::Takedown& takedown) {
  std::map<std::string, uint64_t> ids = {{takedown.table(), takedown.id()}};
  for (const pb::Takedown::Reach& reach : takedown.reaches()) ids[reach.table()] = reach.id();
  return ids;
}

uint64_t Records::digest_of(const pb::HiddenKeys& hidden) {
  return checksum(hidden.keys(), checksum(hidden.prefixes(), checksum(hidden.urls())));
}

void Records::index_takedown(pb::Takedown record) {
  Takedown& held = (record.staged_for() == 0 ? takedowns_ : staged_takedowns_)[record.request()];
  pb::HiddenKeys hidden = hidden_of(record);
  complete_urls(record, hidden);
  held.hidden = HiddenKeys(hidden);
  held.listed_bytes = held.hidden.listed_bytes();
  held.digest = digest_of(hidden);
  record.clear_hidden();
  held.record = std::move(record);
  memory_bytes_ += parsed_bytes(held);
  if (held.record.staged_for() != 0) return;
  for (const auto& [table, id] : ids_of(held.record)) takedowns_by_table_[table][id] = &held;
}

void Records::admit_takedowns(uint64_t job) {
  const auto restored = get<pb::RestoredTakedowns>("restored", job).value_or(pb::RestoredTakedowns());
  const Ids left_out = to_ids(restored.left_out());
  for (uint64_t at = 0, next_id = restored.first_id(); at < restored.count(); ++at) {
    if (std::ranges::binary_search(left_out, at)) continue;
    const uint64_t id = next_id++;
    auto staged = staged_takedowns_.extract(restored.first_request() + at);
    if (!staged) continue;  // it has been stored with its id since
    Takedown& held = takedowns_.insert(std::move(staged)).position->second;
    held.restored_by = job;
    held.record.clear_staged_for();
    held.record.set_id(id);
    takedowns_by_table_[held.record.table()][id] = &held;
  }
}

void Records::unindex_takedown(uint64_t request) {
  if (const auto staged = staged_takedowns_.extract(request)) memory_bytes_ -= parsed_bytes(staged.mapped());
  const auto held = takedowns_.extract(request);
  if (!held) return;
  for (const auto& [table, id] : ids_of(held.mapped().record)) takedowns_by_table_[table].erase(id);
  memory_bytes_ -= parsed_bytes(held.mapped());
}

pb::HiddenKeys Records::hidden_of(const pb::Takedown& takedown) const {
  if (takedown.pieces() == 0) return takedown.hidden();
  std::string bytes;
  for (uint64_t number = 0; number < takedown.pieces(); ++number) {
    const auto piece = get<pb::TakedownPiece>(piece_kind(takedown.request()), number);
    if (!piece)
      fail(Fault::kMissing, "the takedown's list broke off for too long, so nothing was added; add it again");
    bytes += piece->bytes();
  }
  return parse<pb::HiddenKeys>(bytes);
}

const Records::Takedowns& Records::takedowns(const std::string& table) const {
  static const Takedowns none;
  const auto found = takedowns_by_table_.find(table);
  return found == takedowns_by_table_.end() ? none : found->second;
}

void Records::check(const Change& change) const {
  for (const auto& [key, value] : change.values_) {
    const std::string name = key.substr(key.find('/') + 1);
    if (key.starts_with("job/") && !value.empty()) {
      const auto record = parse<pb::JobRecord>(content_of(value));
      const pb::JobState before = jobs_.contains(record.id()) ? job(record.id()).state() : pb::JOB_LOADING;
      invariant(before <= pb::JOB_RUNNING || before == record.state(), "a verdict is final");
    } else if (key.starts_with("table/") && !value.empty()) {
      const pb::Table after = parse_table(value);
      invariant(after.last_number() >= table_or_empty(name).last_number(),
                "no version's number is used twice");
    } else if (key.starts_with("plan/") || key.starts_with("manifest/")) {
      const auto splits_ranges = [&] {
        return !values_.contains("manifest/" + name) && parse<pb::Plan>(content_of(value)).least_epoch() != 0;
      };
      invariant(value.empty() || !values_.contains(key) || splits_ranges(),
                "a plan or a manifest is written once, but for the splitting of a running job's ranges");
    }
  }
}

// Every kept version must have its manifest, and every manifest its layers.
void Records::check_manifests(const Change& change) const {
  const auto stays = [&](std::string_view kind, uint64_t job) {
    const auto changed = change.values_.find(key_of(kind, job));
    return changed != change.values_.end() ? !changed->second.empty() : has(kind, job);
  };
  const auto require = [](bool holds, uint64_t job) {
    if (!holds)
      fail(Fault::kFailed, "a change would lose the manifest of job {}, and was refused", job_name(job));
  };
  std::set<uint64_t> dropped_manifests;
  std::set<uint64_t> dropped_layers;
  for (const auto& [key, value] : change.values_) {
    if (key.starts_with("table/") && !value.empty()) {
      const pb::Table after = parse_table(value);
      for (const auto& version : after.versions()) require(stays("manifest", version.job()), version.job());
    }
    if (!key.starts_with("manifest/") && !key.starts_with("layer/")) continue;
    const uint64_t job = std::stoull(key.substr(key.find('/') + 1), nullptr, 16);
    if (!stays("manifest", job)) {
      dropped_manifests.insert(job);
      if (!stays("layer", job)) dropped_layers.insert(job);
    } else if (key.starts_with("manifest/")) {
      for (const uint64_t layer : layers_in(content_of(value)))
        require(stays("manifest", layer) || stays("layer", layer), layer);
    }
  }
  if (dropped_manifests.empty()) return;
  for (const auto& [name, table] : tables_) {
    if (change.values_.contains("table/" + name)) continue;
    for (const auto& version : table.versions())
      require(!dropped_manifests.contains(version.job()), version.job());
  }
  for (const auto& [job, layers] : layers_below_) {
    for (const uint64_t layer : layers)
      require(dropped_manifests.contains(job) || !dropped_layers.contains(layer), layer);
  }
}

uint64_t Records::write(const Change& change, Charge charge) {
  check(change);
  check_manifests(change);
  // Of all large records, only a takedown needs no file to be written first, which a full disk would refuse.
  // Jobs are small, but a script can repeat them for ever.
  uint64_t optional_bytes = change.expected_bytes_;
  for (const auto& [key, value] : change.values_) {
    const bool is_takedown = key.starts_with("takedown/") || key.starts_with("piece/");
    if (is_takedown && (!values_.contains(key) || value.size() > values_.at(key).size()))
      optional_bytes += value.size();
    if (key.starts_with("job/") && !jobs_.contains(std::stoull(key.substr(key.find('/') + 1), nullptr, 16)))
      optional_bytes += value.size();
  }
  bool is_visible = false;
  bool replaces = false;  // nodes cache nothing of a table that is missing, but that a view lacks it
  for (const auto& [key, value] : change.values_) {
    if (!key.starts_with("table/") && !key.starts_with("takedown/") && !key.starts_with("view/")) continue;
    is_visible = true;
    replaces |=
        !key.starts_with("table/") || !views_.empty() || tables_.contains(key.substr(key.find('/') + 1));
  }
  uint64_t etcd_bytes = 0;
  bool is_begun = false;
  state_mutex_.unlock();
  try {
    if (optional_bytes > 0 && !change.uses_reserve_) term_->require_room(optional_bytes);
    is_begun = true;
    etcd_bytes = is_visible ? term_->write_visible(change.values_, charge, replaces)
                            : term_->write(change.values_, charge);
  } catch (...) {
    state_mutex_.lock();
    in_doubt_ = in_doubt_ || is_begun;
    throw;
  }
  state_mutex_.lock();
  amend(change);
  if (is_visible) term_->settle();
  return etcd_bytes;
}

void Records::amend(const Change& change) {
  ++version_;
  for (const auto& [key, value] : change.values_) apply(key, value);
}

const pb::JobRecord& Records::job(uint64_t id) const {
  const auto found = jobs_.find(id);
  if (found == jobs_.end())
    fail(Fault::kMissing, "there is no job {}; `prefixsort job list` shows them", job_name(id));
  return found->second;
}

const pb::Table& Records::table(const std::string& name) const { return find_named(tables_, "table", name); }

pb::Table Records::table_or_empty(const std::string& name) const {
  return tables_.contains(name) ? table(name)
                                : get<pb::Table>("removed", checksum(name)).value_or(pb::Table());
}

uint64_t Records::dataset(const std::string& name) const { return find_named(datasets_, "dataset", name); }

Ids Records::loads_in(uint64_t load) const {
  Ids loads(job(load).earlier_loads().begin(), job(load).earlier_loads().end());
  loads.push_back(load);
  return loads;
}

Ids Records::loads_of(const pb::JobRecord& record) const {
  Ids loads = record.chunks_job() == 0 ? Ids() : loads_in(record.chunks_job());
  for (const uint64_t named : record.more_chunks_jobs())
    std::ranges::copy(loads_in(named), std::back_inserter(loads));
  return loads;
}

Ids Records::jobs_with(std::string_view kind) const {
  const std::string prefix = std::string(kind) + "/";
  Ids jobs;
  for (auto at = values_.lower_bound(prefix); at != values_.end() && at->first.starts_with(prefix); ++at) {
    jobs.push_back(std::stoull(at->first.substr(prefix.size()), nullptr, 16));
  }
  return jobs;
}

}  // namespace prefixsort
