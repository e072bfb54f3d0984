#include "client/reading/open_table.h"

#include "client/job_spec.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr int64_t kLocatePatienceMs = 1'500;

pb::Request opening(const std::string& name, const std::optional<KeyBounds>& bounds,
                    std::optional<uint64_t> part, OpenTable::Purpose purpose) {
  pb::Request request;
  request.mutable_open_table()->set_wants_splitters(purpose == OpenTable::Purpose::kCompare);
  request.mutable_open_table()->set_name(name);
  if (part) request.mutable_open_table()->set_part(*part);
  if (bounds) {
    pb::Bounds& message = *request.mutable_open_table()->mutable_bounds();
    message.set_from(bounds->from);
    if (bounds->to) message.set_to(std::max(bounds->from, *bounds->to));
  }
  return request;
}

pb::Locate identify(const OpenTable& table, size_t range) {
  pb::Locate message;
  message.set_job(table.summary().job());
  message.set_range(table.range(range).range());
  return message;
}

}  // namespace

OpenTable::OpenTable(ClusterClient& client, const std::string& name, const std::optional<KeyBounds>& bounds,
                     std::optional<uint64_t> part, ReadWatcher watcher, Purpose purpose,
                     const pb::Table::Version* version)
    : client_(client), watcher_(std::move(watcher)) {
  VersionName::parse(name);
  const AskOptions options{.takes_stand_in = purpose != Purpose::kInspect && bounds};
  pb::Request request = opening(name, bounds, part, purpose);
  const auto watch_takedowns = [&](const pb::TableView& opened) {
    takedown_watch_ =
        std::make_shared<TakedownWatch>(client, opened, request.open_table().bounds(), [watcher = watcher_] {
          if (watcher) watcher(ReadStep::kGoOn);
        });
  };
  // A download is worth a call, and would push other tables' groups out.
  if (options.takes_stand_in && ViewCache::Consent::is_given() && (!bounds->from.empty() || bounds->to) &&
      !part) {
    view_ = client.views()->open(name, *bounds).value_or(SharedView());
    if (version != nullptr && view_.head && summary().job() != version->job()) view_ = {};
    if (view_.head) watch_takedowns(*view_.head);
  }
  // A takedown that is lifted before its keys have been fetched may have given way to another.
  while (!view_.taken_down) {
    if (reader_.id == 0) reader_.id = random_id();
    request.mutable_open_table()->set_reader(reader_.id);
    if (version != nullptr) *request.mutable_open_table()->mutable_version() = *version;
    try {
      auto opened = client.ask<pb::TableView>(request, options);
      watch_takedowns(opened);
      take_view(std::move(opened), options);
    } catch (const Error& error) {
      if (version != nullptr && error.fault() == Fault::kMissing)
        throw Outlived(
            fmt::format("version {} of {} was cleared away while its view was being opened; try again",
                        version->number(), name));
      if (error.fault() != Fault::kConflict) throw;
    }
  }
  if (!tables().empty() && purpose != Purpose::kReadTableOrView)
    fail(Fault::kUsage, "{} is a view; name one of its tables, such as {}", name, tables()[0]);
}

OpenTable::OpenTable(ClusterClient& client, pb::TableView view, ReadWatcher watcher)
    : client_(client), watcher_(std::move(watcher)) {
  take_view(std::move(view), {});
}

OpenTable::Reader::~Reader() {
  if (id == 0) return;
  pb::Request request;
  request.set_close_table(id);
  client.notify_leader(request);
}

void OpenTable::take_view(pb::TableView view, const AskOptions& options) {
  view_ = {std::make_shared<const pb::TableView>(std::move(view))};
  for (const pb::RangeView& range : view_.head->ranges()) view_.ranges.push_back(&range);
  pins_.clear();
  if (versions().empty()) pins_.emplace_back(client_, summary().job(), Pin::Use::kRead);
  for (const pb::Table::Version& version : versions())
    pins_.emplace_back(client_, version.job(), Pin::Use::kRead);
  view_.taken_down = share_taken_down(client_, taken_down_offer(), options);
}

const pb::RangeView& OpenTable::range(size_t range) const {
  const std::lock_guard lock(mutex_);
  return *view_.ranges[range];
}

OrdinalSpan OpenTable::whole(size_t range) const { return {range, 0, this->range(range).totals().keys()}; }

std::vector<OrdinalSpan> OpenTable::everything() const {
  std::vector<OrdinalSpan> slices;
  slices.reserve(ranges());
  for (size_t range = 0; range < ranges(); ++range) slices.push_back(whole(range));
  return slices;
}

std::string OpenTable::describe(size_t range) const {
  const pb::RangeView view = this->range(range);
  if (view.parts() == 1) return fmt::format("part {} of table {}", view.first_part(), summary().name());
  return fmt::format("parts {} to {} of table {}", view.first_part(), view.first_part() + view.parts() - 1,
                     summary().name());
}

void OpenTable::note_step(size_t range, bool needs_segment) const {
  if (!watcher_) return;
  const pb::RangeView& view = this->range(range);
  if (view.unreadable()) return watcher_(ReadStep::kAwaitLostRange);
  watcher_(needs_segment && view.holders().empty() ? ReadStep::kAwaitRebuild : ReadStep::kGoOn);
}

bool OpenTable::locate(size_t range) {
  pb::Request request;
  *request.mutable_locate() = identify(*this, range);
  pb::RangeView found;
  try {
    found = client_.ask<pb::RangeView>(request, {.patience_ms = kLocatePatienceMs});
  } catch (const Error& error) {
    if (error.fault() == Fault::kUnreachable) return false;
    const std::string message = fmt::format("cannot go on reading {}: {}", describe(range), error.what());
    if (error.fault() == Fault::kMissing) throw Outlived(message);
    throw Error(error.fault(), message);
  }
  const std::lock_guard lock(mutex_);
  if (found.SerializeAsString() == view_.ranges[range]->SerializeAsString()) return true;
  const auto kept = std::make_shared<const pb::RangeView>(std::move(found));
  view_.ranges[range] = kept.get();
  view_.owners.push_back(kept);
  return true;
}

pb::SpreadView OpenTable::locate_spread(size_t range, const std::function<void()>& check) {
  pb::Request request;
  *request.mutable_locate_spread() = identify(*this, range);
  return client_.ask<pb::SpreadView>(
      request, {.patience_ms = kLocatePatienceMs, .check = check, .takes_stand_in = true});
}

double OpenTable::delay_of(NodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto found = delays_.find(node);
  return found == delays_.end() ? 0 : found->second.lasting;
}

void OpenTable::record_delay(NodeId node, double ms_per_byte) {
  const std::lock_guard lock(mutex_);
  Delay& delay = delays_[node];
  delay = {ms_per_byte, ms_per_byte == kNoAnswer ? kNoAnswer : std::min(delay.last, ms_per_byte)};
}

}  // namespace prefixsort
