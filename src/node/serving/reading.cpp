#include "node/serving/reading.h"

#include "delta/layered_page.h"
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

// At the first key that the request wants, or at the last key if there is none: a reader learns of the end
// from a block that reaches it.
SegmentCursor seek(const Segment& segment, const pb::ReadBlocks& request) {
  const auto open_at = [&](const std::string& key) { return SegmentCursor(segment, {key}); };
  SegmentCursor keys = open_at(request.has_key() ? request.key() : request.hint());
  const uint64_t ordinal =
      std::min(request.has_key() ? keys.ordinal() : request.ordinal(), segment.keys() - 1);
  if (keys.ordinal() != ordinal) keys = open_at(segment.key_near(ordinal));
  while (keys.next() && keys.ordinal() + keys.entry().count <= ordinal) continue;
  return keys;
}

// Merges the layers into blocks like those of a whole segment, from the cursor's entry on.
std::string merge_blocks(SegmentCursor& keys, const pb::ReadBlocks& request, size_t max_bytes) {
  std::string blocks;
  BlockEncoder block(std::min(max_bytes, KeyFileOptions().block_bytes), keys.ordinal());
  for (bool more = true; more && blocks.size() < max_bytes;) {
    do {
      block.add(keys.entry());
      more = !(request.has_to() && keys.entry().key >= request.to()) && keys.next();
    } while (more && !block.is_full());
    block.finish_block(Codec::kLight, blocks);
  }
  return blocks;
}

// The reader merges the layers, unless the deltas are the larger part here.
std::string read_layers(const Segment& segment, const pb::ReadBlocks& request, size_t max_bytes) {
  if (segment.keys() == 0) return "";
  auto page = read_layered_page(segment, request.has_key() ? request.key() : request.hint(), max_bytes);
  if (page && (request.has_key() || (first_ordinal_of(*page) <= request.ordinal() &&
                                     request.ordinal() < end_of_page(*page).ordinal))) {
    return *std::move(page);
  }
  SegmentCursor keys = seek(segment, request);
  if (page) page = read_layered_page(segment, keys.entry().key, max_bytes);
  return page ? *std::move(page) : merge_blocks(keys, request, max_bytes);
}

}  // namespace

std::string read_blocks(NodeContext& node, const pb::ReadBlocks& request) {
  if (request.name().kind() != pb::KIND_SEGMENT) fail(Fault::kUsage, "only segments can be read");
  if (request.has_digest()) node.store.expect(request.name(), request.digest());
  return node.store.check_on_failure(request.name(), [&] {
    node.store.prove(request.name());
    const Segment segment = node.store.open_segment(request.name());
    const size_t max_bytes = std::clamp<size_t>(request.max_bytes(), 1, node.limits.page_bytes);
    // A look-up's few keys are a hundredth of their block, and may have to cross a full link.
    if (request.has_to() && segment.keys() > 0) {
      SegmentCursor keys = seek(segment, request);
      return merge_blocks(keys, request, max_bytes);
    }
    if (segment.parent() != nullptr) return read_layers(segment, request, max_bytes);
    const KeyFile& file = segment.top();
    std::string blocks;
    append_blocks(
        file, request.has_key() ? file.block_of_key(request.key()) : file.block_of_ordinal(request.ordinal()),
        max_bytes, blocks);
    return blocks;
  });
}

pb::PartSizes read_parts(NodeContext& node, const pb::ReadParts& request) {
  if (request.has_digest()) node.store.expect(request.name(), request.digest());
  if (request.first() >= node.store.info(request.name()).segment().parts()) {
    fail(Fault::kUsage, "the segment has no part {}", request.first());
  }
  return node.store.check_on_failure(request.name(), [&] {
    return read_part_sizes(KeyFile(node.store.open(request.name())), request.first());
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
    if (name.kind() == pb::KIND_SOURCE)
      return fill_page(SliceCursor(node.store.open_runs(name), bounds), request, max_bytes);
    return fill_page(SegmentCursor(node.store.open_segment(name), bounds), request, max_bytes);
  });
}

}  // namespace prefixsort
