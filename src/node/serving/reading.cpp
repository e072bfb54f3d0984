#include "node/serving/reading.h"

#include "delta/change_page.h"
#include "exchange/owner/parts.h"

namespace prefixsort {
namespace {

template <typename Cursor>
pb::KeyPage fill_page(Cursor keys, const pb::ReadKeys& request, size_t max_bytes) {
  BlockEncoder block(max_bytes);
  bool more = keys.next();
  if (request.first_only() && std::exchange(more, false))
    block.add({keys.entry().key.substr(0, request.max_key_bytes())});
  const auto fits = [&] {
    return keys.entry().key.size() <= request.max_key_bytes() && (block.is_empty() || !block.is_full());
  };
  for (; more && fits(); more = keys.next()) block.add(keys.entry());
  pb::KeyPage page;
  if (more) {
    const Entry& next = keys.entry();
    page.set_next(block.is_empty() ? request.bounds().from() : std::string(next.key.substr(0, next.lcp + 1)));
    page.set_next_key_bytes(static_cast<uint32_t>(next.key.size()));
  }
  if (!block.is_empty()) block.finish_block(Codec::kBalanced, *page.mutable_block());
  return page;
}

// A step of client/reading/table_seeker.h. Of several runs, the one that gets least far counts.
pb::KeyPage step_in_file(NodeContext& node, const pb::ReadKeys& request) {
  pb::KeyPage page;
  const auto step = [&, keys_away = request.keys_away()](auto& keys, uint64_t start) {
    if (!keys.seek_ordinal(start + keys_away)) return;  // which wraps before the first key
    const std::string key(keys.entry().key.substr(0, request.max_key_bytes()));
    if (!page.has_next() || (keys_away < 0) == (key > page.next())) page.set_next(key);
  };
  if (request.name().kind() == pb::KIND_SOURCE) {
    for (const auto& run : node.store.open_runs(request.name())) {
      KeyFileCursor keys(*run, request.bounds().from());
      step(keys, keys.next() ? keys.ordinal() : run->keys());
    }
  } else {
    const Segment segment = node.store.open_segment(request.name());
    SegmentCursor keys(segment, {request.bounds().from()});
    step(keys, keys.ordinal());
  }
  return page;
}

}  // namespace

pb::PartSizes read_parts(NodeContext& node, const pb::ReadParts& request) {
  if (request.has_digest()) node.store.expect(request.name(), request.digest());
  if (request.first() >= node.store.info(request.name()).segment().parts()) {
    fail(Fault::kUsage, "the segment has no part {}", request.first());
  }
  return node.store.check_on_failure(request.name(), [&] {
    return read_part_sizes(KeyFile(node.store.open_keys(request.name())), request.first());
  });
}

pb::KeyPage read_keys(NodeContext& node, const pb::ReadKeys& request) {
  const pb::FileName& name = request.name();
  if (name.kind() != pb::KIND_SOURCE && name.kind() != pb::KIND_RECOVERY && name.kind() != pb::KIND_SEGMENT)
    fail(Fault::kUsage, "that kind of file is not read by key");
  if (request.has_digest()) node.store.expect(name, request.digest());
  const Bounds bounds = Bounds::of_message(request.bounds());
  const size_t max_bytes = std::min<size_t>(request.max_bytes(), node.limits.page_bytes);
  return node.store.check_on_failure(name, [&] {
    node.store.prove(name);
    if (request.keys_away() != 0) return step_in_file(node, request);
    if (name.kind() == pb::KIND_SOURCE)
      return fill_page(SliceCursor(node.store.open_runs(name), bounds), request, max_bytes);
    return fill_page(SegmentCursor(node.store.open_segment(name), bounds), request, max_bytes);
  });
}

pb::ChangePage read_changes(NodeContext& node, const pb::ReadChanges& request) {
  constexpr uint64_t kCursorPages = 64;
  node.store.expect(request.name(), request.digest());
  const pb::FileName& before = request.before();
  if (node.store.names(before.job(), before.kind(), before.id()).empty()) {
    pb::ChangePage page;
    page.set_declined(true);
    return page;
  }
  node.store.expect(request.before(), request.before_digest());
  const auto read = [&] {
    return read_change_page(
        node.store.open_segment(request.before()), node.store.open_segment(request.name()), request,
        std::min<size_t>(request.max_bytes(), node.limits.page_bytes), kCursorPages * node.limits.page_bytes);
  };
  return node.store.check_on_failure(request.name(),
                                     [&] { return node.store.check_on_failure(request.before(), read); });
}

}  // namespace prefixsort
