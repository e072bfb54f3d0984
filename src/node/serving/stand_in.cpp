#include "node/serving/stand_in.h"

#include "job/versions.h"
#include "leader/tables/takedowns.h"
#include "leader/tables/version_view.h"
#include "leader/tables/views.h"
#include "node/serving/holdings.h"

namespace prefixsort {
namespace {

constexpr int64_t kUnusedMs = 10'000;

bool may_concern_readers(std::string_view key) {
  return std::ranges::none_of(std::array{"report/", "closing/", "input/", "files/", "chunks/", "("},
                              [&](const char* kind) { return key.starts_with(kind); });
}

class ReadOnlyTerm final : public Catalog::Term {
 public:
  explicit ReadOnlyTerm(RecordMap records) : records_(std::move(records)) {}

  uint64_t epoch() const override { return 0; }
  RecordMap take_records() override { return std::move(records_); }
  bool holds() const override { return false; }
  bool falters() const override { return true; }
  uint64_t write(const RecordMap& /*changes*/, Charge /*charge*/) override {
    fail(Fault::kStale, "this node does not lead");
  }

 private:
  RecordMap records_;
};

}  // namespace

struct StandIn::Loaded {
  Loaded(RecordMap stored, uint64_t lists_bytes)
      : records(std::make_unique<ReadOnlyTerm>(std::move(stored)), unused), hidden(records, lists_bytes) {}

  std::mutex unused;
  Records records;
  HiddenLists hidden;
  Outlines outlines;
  SharedLayers layers;
  std::map<uint64_t, StoredVersion> versions;
  std::optional<Holdings> holdings;
};

StandIn::StandIn(NodeContext& node, Catalog& catalog) : node_(node), catalog_(catalog) {}

StandIn::~StandIn() = default;

void StandIn::serve(std::shared_ptr<const pb::Request> request, std::shared_ptr<Incoming> call) {
  const std::lock_guard lock(mutex_);
  asked_ms_ = steady_ms();
  waiting_.push_back({std::move(request), std::move(call)});
  if (waiting_.size() == 1) worker_.post([this] { answer_all(); });
}

// One poll of the keepers does for all calls that came before it.
void StandIn::answer_all() {
  std::unique_lock lock(mutex_);
  const std::vector<Asking> calls = std::exchange(waiting_, {});
  lock.unlock();
  try {
    load();
    catalog_.confirm(snapshot_, versions_to_pin(calls));
  } catch (const std::exception& error) {
    for (const Asking& one : calls) one.call->refuse({Fault::kStale, error.what()});
    return;
  }
  for (const Asking& one : calls) answer_or_refuse(*one.call, [&] { return answer(*one.request); });
}

void StandIn::load() {
  catalog_.refresh(snapshot_, may_concern_readers);
  if (loaded_ && loaded_stamp_ == snapshot_.stamp) return;
  loaded_.reset();
  KeeperSnapshot taken = std::exchange(snapshot_, {});
  loaded_ = std::make_unique<Loaded>(std::exchange(taken.records, {}), node_.limits.view_bytes);
  snapshot_ = std::move(taken);
  loaded_stamp_ = snapshot_.stamp;
  hold(loaded_->records.memory_bytes());
}

std::set<Opening> StandIn::versions_to_pin(const std::vector<Asking>& calls) const {
  constexpr size_t kMostReaders = 128;  // a poll must stay short
  std::set<Opening> opened;
  for (const Asking& one : calls) {
    if (!one.request->has_open_table() || one.request->open_table().has_held_outline() ||
        one.request->open_table().has_held_takedowns())
      continue;
    const Records& records = loaded_->records;
    const pb::OpenTable& open = one.request->open_table();
    const auto add = [&](uint64_t job) {
      if (job != 0) opened.insert({job, opened.size() < kMostReaders ? open.reader() : 0});
    };
    try {
      if (const auto view = find_view(records, open.name())) {
        for (const std::string& table : view->tables()) add(current_version(records.table(table)).job());
      } else {
        add(version_named(records, open).job());
      }
    } catch (const Error&) {
      // Its answer will say what is wrong.
    }
  }
  return opened;
}

std::string StandIn::answer(const pb::Request& request) {
  Loaded& loaded = *loaded_;
  if (request.has_read_hidden())
    return loaded.hidden.read(request.read_hidden(), steady_ms()).SerializeAsString();
  if (request.has_takedown())
    return list_takedown_changes(loaded.records, request.takedown()).SerializeAsString();
  if (request.open_table().has_held_takedowns())
    return view_takedowns(loaded.records, loaded.hidden, request.open_table()).SerializeAsString();
  const auto view_of = [&](uint64_t job) {
    if (!loaded.versions.contains(job))
      loaded.versions.emplace(job, load_version(loaded.records, job, &loaded.layers)).first->second.add_up();
    if (!loaded.holdings || loaded.holdings->is_old()) loaded.holdings.emplace(node_);
    // A range without holders is not cached, but opened by itself.
    const bool waits = request.has_open_table() && !request.open_table().has_held_outline();
    return VersionView(loaded.versions.at(job), std::bind_front(&Holdings::place, &*loaded.holdings, waits));
  };
  if (const pb::Locate& wanted = request.locate_spread(); request.has_locate_spread()) {
    const pb::RangeView range = view_of(wanted.job()).range(wanted.range());
    if (range.segment().job() != wanted.job()) fail(Fault::kMissing, "that range has no spread copy");
    pb::SpreadView view = loaded.holdings->find_spread_copy(range);
    *view.mutable_bounds() =
        Bounds::of_range(loaded.versions.at(wanted.job()).splitters, wanted.range()).to_message();
    return view.SerializeAsString();
  }
  if (request.has_open_group())
    return view_of(request.open_group().job()).group(request.open_group().number()).SerializeAsString();
  const pb::OpenTable& open = request.open_table();
  const auto make = [&] {
    if (auto head = open_view(loaded.records, loaded.hidden, open)) return *head;
    const pb::Table::Version version = version_named(loaded.records, open);
    return view_of(version.job()).open(open, version.number(), loaded.records, loaded.hidden);
  };
  return (open.has_held_outline()
              ? loaded.outlines.get(open, snapshot_.stamp, steady_ms(), [&](GroupSums&) { return make(); })
              : make())
      .SerializeAsString();
}

// As a leader does, which would hold more.
void StandIn::hold(uint64_t bytes) {
  const auto now_bytes = static_cast<int64_t>(bytes);
  node_.buffers.free_bytes -= now_bytes - std::exchange(held_bytes_, now_bytes);
}

void StandIn::sweep() {
  const std::lock_guard lock(mutex_);
  if (!asked_ms_ || steady_ms() - *asked_ms_ < kUnusedMs) return;
  asked_ms_.reset();
  worker_.post([this] {
    snapshot_ = {};
    loaded_.reset();
    hold(0);
  });
}

}  // namespace prefixsort
