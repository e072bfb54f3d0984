// Times each pass that a key cannot avoid on a first night, alone on one core, in ns a byte of input.
// journal/data-path.md has the results.
//
//   roofline FILE SCRATCH_DIR [WORD]
//
// FILE is one node's input. Its sorted keys also stand for the node's ranges. With WORD, only the passes that
// have it in their name are timed.

#include <fmt/format.h>
#include <openssl/evp.h>
#include <unistd.h>

#include <deque>
#include <utility>

#include "cpu_seconds.h"
#include "exchange/planning/training.h"
#include "sorter/line_scan.h"
#include "strings/loser_tree.h"
#include "strings/sort_keys.h"

namespace prefixsort {
namespace {

constexpr size_t kBlockBytes = 60 << 10;
constexpr size_t kOrigins = 16;
constexpr size_t kSampleBytes = 5 << 20;

class Passes {
 public:
  Passes(const Path& input, Path scratch, std::string word)
      : input_(File::open(input)), scratch_(std::move(scratch)), word_(std::move(word)) {}

  void read_and_sort() {
    text_.resize(input_.size() + kTextPaddingBytes);
    time("read from the page cache", [&] { input_.read_at(0, text_.data(), input_.size()); });
    time("find line ends", [&] { find_keys(); });
    time("digest each key", [&] { totals_ = add_up(text_.data(), keys_); });
    time("sort and write a run", [&] {
      std::vector<KeyRef> keys = keys_;
      write("run", {Codec::kNone}, SortedKeyCursor(text_.data(), keys));
    });
  }

  void merge_and_store() {
    const KeyFile run(File::open(path("run")));
    time("read a run", [&] { read_all(run); });
    std::deque<KeyFile> slices = deal(run);
    const auto merge = [&](auto use) {
      std::vector<KeyFileCursor> cursors(slices.begin(), slices.end());
      use(MergedCursor<KeyFileCursor>(pointers_to(cursors)));
    };
    time("read and merge 16", [&] {
      merge([&](auto keys) {
        while (keys.next()) sink_ = keys.entry().lcp;
      });
    });
  }

  void pack_and_store() {
    SourceRuns runs;
    const KeyFile& run = *runs.emplace_back(std::make_unique<KeyFile>(File::open(path("run"))));
    pb::TrainModels request;
    request.set_max_bytes(kSampleBytes / 32);
    std::string stored;
    time("train a model", [&] { stored = train_models(runs, request, kSampleBytes).key_model(); });
    time("read a run, write a segment",
         [&] { write("segment", {Codec::kLight}, KeyFileCursor(run), KeyModel::cached(stored)); });
    const KeyFile segment(File::open(path("segment")));
    time("encrypt a segment", [&] { encrypt(segment.bytes()); });
    time("read a segment", [&] { read_all(segment); });
    for (const char* name : {"run", "segment"}) print_share(name, std::filesystem::file_size(path(name)));
    print_share("model", stored.size());
  }

 private:
  Path path(std::string_view name) const { return scratch_ / name; }

  void print_share(std::string_view name, uint64_t bytes) const {
    fmt::print("{:30}{:6.4f} N\n", name, static_cast<double>(bytes) / static_cast<double>(input_.size()));
  }

  // The best of five.
  void time(std::string_view name, const std::function<void()>& pass) const {
    if (name.find(word_) == std::string_view::npos) return pass();
    double best_s = 1e9;
    for (int round = 0; round < 5; ++round) {
      const double start_s = cpu_seconds();
      pass();
      best_s = std::min(best_s, cpu_seconds() - start_s);
    }
    fmt::print("{:30}{:6.2f} ns\n", name, best_s * 1e9 / static_cast<double>(input_.size()));
  }

  void find_keys() {
    keys_.clear();
    std::vector<uint16_t> ends(kBlockBytes + kScanStepBytes);
    for (uint32_t at = 0, start = 0; at < input_.size(); at += kBlockBytes) {
      const std::string_view block(&text_[at], std::min(kBlockBytes, input_.size() - at));
      for (const uint16_t end : std::span(ends).first(find_line_ends(block, ends.data()))) {
        keys_.push_back({start, at + end - start, 0});
        start = at + end + 1;
      }
    }
  }

  void write(std::string_view name, KeyFileOptions options, auto keys,
             std::shared_ptr<const KeyModel> model = nullptr) const {
    KeyFileWriter out(File::create(path(name)), options, std::move(model));
    while (keys.next()) out.add(keys.entry());
    out.finish();
  }

  void read_all(const KeyFile& file) {
    uint64_t bytes = 0;
    for (KeyFileCursor keys(file); keys.next();) bytes += (keys.entry().key.size() + 1) * keys.entry().count;
    invariant(bytes == totals_.bytes, "a file has all the keys");
  }

  std::deque<KeyFile> deal(const KeyFile& run) const {
    std::deque<KeyFile> slices;
    for (size_t origin = 0; origin < kOrigins; ++origin) {
      KeyFileWriter out(File::create(path("slice")), {Codec::kNone});
      uint32_t lcp = 0;
      for (KeyFileCursor keys(run); keys.next();) {
        const Entry& entry = keys.entry();
        lcp = std::min(lcp, entry.lcp);
        if (checksum(entry.key) % kOrigins == origin)
          out.add({entry.key, std::exchange(lcp, UINT32_MAX), entry.count});
      }
      out.finish();
      slices.emplace_back(File::open(path("slice")));
      std::filesystem::remove(path("slice"));
    }
    return slices;
  }

  static void encrypt(uint64_t bytes) {
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                                 EVP_CIPHER_CTX_free);
    std::vector<uint8_t> record(16 << 10);
    EVP_EncryptInit_ex(cipher.get(), EVP_aes_128_gcm(), nullptr, record.data(), record.data());
    int size = static_cast<int>(record.size());
    for (uint64_t done = 0; done < bytes; done += record.size())
      EVP_EncryptUpdate(cipher.get(), record.data(), &size, record.data(), size);
  }

  File input_;
  Path scratch_;
  std::string word_;
  std::string text_;
  std::vector<KeyRef> keys_;
  Totals totals_;
  volatile uint64_t sink_ = 0;
};

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  using namespace prefixsort;
  if (count != 3 && count != 4) {
    fmt::print(stderr, "usage: roofline FILE SCRATCH_DIR [WORD]\n");
    return 2;
  }
  const Path scratch = Path(words[2]) / fmt::format("roofline-{}", ::getpid());
  make_folder(scratch);
  Passes passes(words[1], scratch, count == 4 ? words[3] : "");
  passes.read_and_sort();
  passes.merge_and_store();
  passes.pack_and_store();
  std::filesystem::remove_all(scratch);
}
