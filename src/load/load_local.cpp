#include "load/load_local.h"

#include "load/store_chunks.h"
#include "protocol/file_digests.h"

namespace prefixsort {
namespace {

// Enough for the others to share the work evenly if this node is lost.
constexpr uint64_t kChunksPerNode = 16;
// One compresses while the other sends.
constexpr size_t kThreads = 2;

}  // namespace

pb::Loaded load_local(Network& network, NodeId self, const Listing& files, const pb::LoadLocal& request,
                      const Path& scratch, const std::function<void()>& check, uint64_t max_window_bytes,
                      std::span<const NodeId> spares) {
  if (request.partners().empty()) fail(Fault::kFailed, "no node on another machine can hold a second copy");
  pb::Loaded loaded;
  LineReaderOptions reading{.max_window_bytes = max_window_bytes, .secret = request.files().secret()};
  DigestList digests(reading.secret, request.files().listing().sums());
  if (!reading.secret.empty()) reading.take_digest = [&](const PieceDigest& file) { digests.add(file); };
  ChunkCutter cutter(files.shares({0}, 1), {scratch, files.bytes(), kChunksPerNode, reading});
  Placement placement(
      {self}, {request.partners().begin(), request.partners().end()}, [](NodeId, NodeId) { return true; }, 0);
  placement.add_spares(spares);
  placement.follow(static_cast<uint8_t>(request.earlier_tries()));
  pb::Dataset dataset = store_chunks(
      network, cutter, placement,
      {.job = request.job(), .threads = kThreads, .check = check, .patience_ms = request.patience_ms()});
  loaded.mutable_chunks()->Swap(dataset.mutable_chunks());
  *loaded.mutable_digests() = digests.finish();
  return loaded;
}

}  // namespace prefixsort
