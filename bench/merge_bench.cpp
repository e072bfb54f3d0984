// Deals a file's lines to some key files, then times merging them and seeking in them, on one core.
// usage: merge_bench SCRATCH_FOLDER FILE      the file under 2 GiB
#include <chrono>
#include <deque>

#include "base/error.h"
#include "format/key_file.h"
#include "sorter/chunk.h"
#include "strings/loser_tree.h"

namespace prefixsort {
namespace {

template <typename Work>
double best_ns(Work work) {
  auto best = std::chrono::nanoseconds::max();
  for (int round = 0; round < 5; ++round) {
    const auto start = std::chrono::steady_clock::now();
    work();
    best = std::min(best, std::chrono::steady_clock::now() - start);
  }
  return static_cast<double>(best.count());
}

std::deque<KeyFile> write_files(const Path& scratch, const Path& input, size_t count) {
  LineReader reader(open_files({input}));
  ReaderPool readers({&reader});
  Chunk chunk(Chunk::kMaxBytes);
  std::deque<KeyFile> files;
  while (chunk.fill(readers, std::filesystem::file_size(input) / count)) {
    const Path path = scratch / "bench.run";
    KeyFileWriter writer(File::create(path), {Codec::kNone, 32 << 10});
    for (SortedKeyCursor keys = chunk.sort(); keys.next();) writer.add(keys.entry());
    writer.finish();
    files.emplace_back(File::open(path));
    std::filesystem::remove(path);
  }
  return files;
}

void measure(const std::deque<KeyFile>& files) {
  uint64_t keys = 0;
  for (const KeyFile& file : files) keys += file.keys();
  std::vector<std::string> samples;
  const double merge_ns = best_ns([&] {
    samples.clear();
    std::vector<KeyFileCursor> cursors(files.begin(), files.end());
    uint64_t merged_keys = 0;
    for (MergedCursor merged(pointers_to(cursors)); merged.next(); merged_keys += merged.entry().count) {
      if (merged_keys >= samples.size() * 1000) samples.emplace_back(merged.entry().key);
    }
    invariant(merged_keys == keys, "the merge gives every key");
  });
  const double seek_ns = best_ns([&] {
    for (const std::string& key : samples) {
      KeyFileCursor cursor(files.front(), key);
      invariant(!cursor.next() || cursor.entry().key >= key, "a cursor starts at its key");
    }
  });
  fmt::print("{} files: {:.0f} ns a key to merge, {:.1f} us to open a cursor at a key\n", files.size(),
             merge_ns / static_cast<double>(keys), seek_ns / 1000 / static_cast<double>(samples.size()));
}

}  // namespace
}  // namespace prefixsort

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "usage: merge_bench SCRATCH_FOLDER FILE\n");
    return 2;
  }
  for (const size_t count : {1, 6, 16, 128})
    prefixsort::measure(prefixsort::write_files(argv[1], argv[2], count));
}
