#include "client/reading/spread_cursor.h"

#include <algorithm>
#include <bit>

#include "protocol/ids.h"

namespace prefixsort {
namespace {

// Pages start small, so that the first keys come soon on a thin link, and then double.
constexpr size_t kFirstRoundBytes = 64 << 10;
constexpr size_t kLeastPageBytes = 1 << 10;
constexpr size_t kMostPageBytes = 256 << 10;
constexpr int64_t kPageTimeoutMs = 30'000;
constexpr size_t kLeastKeyBytes = 256;
constexpr size_t kCallBytes = 1 << 10;
constexpr size_t kHandshakeBytes = 64 << 10;  // of TLS, while it lasts
// A file has a page in use and one on its way, and each may overrun by a key. Besides, it has the start of
// the page after those, and its current key in a buffer of up to twice that size.
constexpr size_t kPagesHeld = 2;
constexpr size_t kKeysHeld = 5;

}  // namespace

SpreadCursor::Pages::Pages(SpreadCursor& merge, Network& network, NodeId node, const pb::FileName& name)
    : merge_(merge),
      node_(node),
      name_(name),
      max_key_bytes_(merge.sizes_.max_key_bytes),
      calls_(network, merge.options_.check) {
  request(merge.options_.bounds.from, merge.sizes_.first_page_bytes);
}

void SpreadCursor::Pages::request(const std::string& from, size_t page_bytes) {
  page_bytes_ = std::min(page_bytes, merge_.sizes_.max_page_bytes);
  pb::Request request;
  pb::ReadKeys& read = *request.mutable_read_keys();
  *read.mutable_name() = name_;
  if (name_.kind() == pb::KIND_RECOVERY) read.set_digest(merge_.digest_);
  read.mutable_bounds()->set_from(from);
  if (const auto& to = merge_.options_.bounds.to) read.mutable_bounds()->set_to(*to);
  read.set_max_bytes(static_cast<uint32_t>(page_bytes_));
  read.set_max_key_bytes(static_cast<uint32_t>(max_key_bytes_));
  calls_.start(0, node_, request, {.timeout_ms = kPageTimeoutMs});
}

void SpreadCursor::Pages::await() {
  if (calls_.in_flight() > 0) arrived_ = parse<pb::KeyPage>(calls_.next_success().reply.body);
}

bool SpreadCursor::Pages::turn_page() {
  for (await(); arrived_; await()) {
    const pb::KeyPage page = std::move(*arrived_);
    arrived_.reset();
    if (page.next_key_bytes() > max_key_bytes_) {
      const size_t max_key_bytes = std::bit_ceil<size_t>(page.next_key_bytes());
      merge_.memory_.take(kKeysHeld * (max_key_bytes - max_key_bytes_));
      max_key_bytes_ = max_key_bytes;
    }
    if (page.has_next()) request(page.next(), 2 * page_bytes_);
    if (page.block().empty()) continue;
    check_block(page.block());
    block_.load(page.block());
    return true;
  }
  return false;
}

SpreadCursor::SpreadCursor(OpenTable& table, Options options)
    : options_(std::move(options)),
      digest_(table.range(options_.range).totals().digest()),
      memory_(table.client().read_budget()) {
  const pb::SpreadView view = table.locate_spread(options_.range, options_.check);
  KeyBounds& bounds = options_.bounds;
  bounds.from = std::max(bounds.from, view.bounds().from());
  ends_at_bound_ = bounds.to && (!view.bounds().has_to() || *bounds.to < view.bounds().to());
  if (!ends_at_bound_ && view.bounds().has_to()) bounds.to = view.bounds().to();

  open_files(table, view);
  tree_ = LoserTree<Pages>(pointers_to(files_));
  unique_ = table.layout().unique();
}

void SpreadCursor::open_files(OpenTable& table, const pb::SpreadView& view) {
  const Ids sources = to_ids(view.sources());
  recovery_files_ = view.recovery_files().size();
  const size_t files = std::max<size_t>(recovery_files_ + sources.size(), 1);

  // A third of what is free, so that there is room for long keys and for other readers.
  ReadBudget& budget = table.client().read_budget();
  const size_t share_bytes = static_cast<size_t>(budget.merge_bytes) / 3;
  const size_t round_bytes = std::min(size_t{4} * budget.batch_bytes, share_bytes / 2 / kPagesHeld);
  sizes_ = {
      .first_page_bytes = std::max(kFirstRoundBytes / files, kLeastPageBytes),
      .max_page_bytes = std::clamp(round_bytes / files, kLeastPageBytes, kMostPageBytes),
      .max_key_bytes = std::clamp<size_t>(share_bytes / 2 / kKeysHeld / files, kLeastKeyBytes, kMaxKeyBytes)};
  const KeyBounds& bounds = options_.bounds;
  const size_t call_bytes = kCallBytes + bounds.from.size() + (bounds.to ? bounds.to->size() : 0);
  memory_.take(files *
               (call_bytes + (kPagesHeld * sizes_.max_page_bytes) + (kKeysHeld * sizes_.max_key_bytes)));

  // A first call may need a new connection, so only some are open at a time.
  const size_t window = std::clamp<size_t>(share_bytes / 2 / kHandshakeBytes, 1, files);
  MergeShare handshakes(budget);
  handshakes.take(window * kHandshakeBytes);
  const auto open = [&](NodeId node, const pb::FileName& name) {
    if (files_.size() >= window) files_[files_.size() - window].await();
    files_.emplace_back(*this, table.client().network(), node, name);
  };
  for (const pb::TableView::Placed& recovery : view.recovery_files()) open(recovery.node(), recovery.name());
  for (const uint64_t source : sources)
    open(origin_of(source), file_name(table.summary().job(), pb::KIND_SOURCE, source));
  for (Pages& file : files_) file.await();
}

bool SpreadCursor::next() {
  if (!tree_.next()) return false;
  entry_ = tree_.entry();
  // A recovery file has the count of the whole range, which replaces the sources' own.
  const bool counted = tree_.source() < recovery_files_;
  while (tree_.repeats() && tree_.next()) {
    entry_.key = tree_.entry().key;
    if (!counted) entry_.count += tree_.entry().count;
  }
  if (unique_) entry_.count = 1;
  return true;
}

}  // namespace prefixsort
