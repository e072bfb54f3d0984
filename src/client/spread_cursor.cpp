#include "client/spread_cursor.h"

#include <algorithm>

#include "protocol/ids.h"

namespace prefixsort {
namespace {

// Pages start small, so that the first keys come soon on a thin link, and then double.
constexpr size_t kFirstRoundBytes = 64 << 10;
constexpr size_t kLeastPageBytes = 1 << 10;
constexpr size_t kMostPageBytes = 256 << 10;
constexpr int64_t kPageTimeoutMs = 30'000;

}  // namespace

SpreadCursor::Pages::Pages(ClusterClient& client, NodeId node, const pb::FileName& name,
                           const Options& options, size_t files)
    : node_(node),
      name_(name),
      bounds_(options.bounds),
      max_page_bytes_(std::clamp(options.round_bytes / files, kLeastPageBytes, kMostPageBytes)),
      calls_(client.network(), options.check) {
  request(bounds_.from, std::max(kFirstRoundBytes / files, kLeastPageBytes));
}

void SpreadCursor::Pages::request(const std::string& from, size_t page_bytes) {
  page_bytes_ = std::min(page_bytes, max_page_bytes_);
  pb::Request request;
  pb::ReadKeys& read = *request.mutable_read_keys();
  *read.mutable_name() = name_;
  read.mutable_bounds()->set_from(from);
  if (bounds_.to) read.mutable_bounds()->set_to(*bounds_.to);
  read.set_max_bytes(static_cast<uint32_t>(page_bytes_));
  calls_.start(0, node_, request, {.timeout_ms = kPageTimeoutMs});
}

bool SpreadCursor::Pages::turn_page() {
  if (calls_.in_flight() == 0) return false;
  const auto page = parse<pb::KeyPage>(calls_.next_success().reply.body);
  if (page.block().empty()) return false;
  if (page.has_next()) request(page.next(), 2 * page_bytes_);
  check_block(page.block());
  block_.load(page.block());
  return true;
}

SpreadCursor::SpreadCursor(OpenTable& table, Options options) : options_(std::move(options)) {
  const pb::SpreadView view = table.locate_spread(options_.range, options_.check);
  KeyBounds& bounds = options_.bounds;
  bounds.from = std::max(bounds.from, view.bounds().from());
  ends_at_bound_ = bounds.to && (!view.bounds().has_to() || *bounds.to < view.bounds().to());
  if (!ends_at_bound_ && view.bounds().has_to()) bounds.to = view.bounds().to();

  const Ids sources = to_ids(view.sources());
  spares_ = view.spares().size();
  const auto open = [&](NodeId node, const pb::FileName& name) {
    files_.emplace_back(table.client(), node, name, options_, spares_ + sources.size());
  };
  for (const pb::TableView::Placed& spare : view.spares()) open(spare.node(), spare.name());
  for (const uint64_t source : sources)
    open(origin_of(source), file_name(table.summary().job(), pb::KIND_SOURCE, source));
  tree_ = LoserTree<Pages>(pointers_to(files_));
  unique_ = table.layout().unique();
}

bool SpreadCursor::next() {
  if (!tree_.next()) return false;
  entry_ = tree_.entry();
  // A spare has the count of the whole range, which replaces the sources' own.
  const bool counted = tree_.source() < spares_;
  while (tree_.repeats() && tree_.next()) {
    entry_.key = tree_.entry().key;
    if (!counted) entry_.count += tree_.entry().count;
  }
  if (unique_) entry_.count = 1;
  return true;
}

}  // namespace prefixsort
