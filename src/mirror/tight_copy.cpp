#include "mirror/tight_copy.h"

#include "format/text_model.h"
#include "format/tight_block.h"

namespace prefixsort {
namespace {

// Of one of `places` equal parts.
uint64_t middle_block(const KeyFile& file, uint64_t place, uint64_t places) {
  return ((2 * place) + 1) * file.blocks() / (2 * places);
}

}  // namespace

void add_tightened(const KeyFile& original, const TextModel& model, KeyFileWriter& copy,
                   const std::function<void()>& check) {
  std::string buffer;
  std::string tight;
  for (uint64_t block = 0; block < original.blocks(); ++block, tight.clear()) {
    check();
    append_tightened(original.view_block(block, buffer), model, tight);
    copy.add_stored_block(tight);
  }
  for (const Section section : kSections) {
    for (uint64_t number = 0; number < original.records(section); ++number)
      copy.add_record(section, original.record(section, number));
  }
}

void write_tight_copy(const KeyFile& original, const TextModel& model, File out,
                      const std::function<void()>& check) {
  KeyFileWriter copy(std::move(out), {});
  add_tightened(original, model, copy, check);
  copy.finish_tight(original.keys(), model);
}

double estimate_tight_share(const KeyFile& original, const TextModel& model) {
  const uint64_t places = std::min<uint64_t>(original.blocks(), 2);
  if (places == 0) return 1;
  std::string buffer;
  std::string tight;
  uint64_t original_bytes = 0;
  for (uint64_t place = 0; place < places; ++place) {
    const std::string_view block = original.view_block(middle_block(original, place, places), buffer);
    original_bytes += block.size();
    append_tightened(block, model, tight);
  }
  return (static_cast<double>(tight.size()) / static_cast<double>(original_bytes)) +
         (static_cast<double>(model.stored().size()) /
          static_cast<double>(original.extent(original.blocks() - 1).end));
}

void sample_segment(const KeyFile& segment, uint64_t bytes, std::string& sample) {
  constexpr uint64_t kPlaceBytes = 16 << 10;
  const uint64_t places = std::min(segment.blocks(), (bytes + kPlaceBytes - 1) / kPlaceBytes);
  std::string buffer;
  for (uint64_t place = 0; place < places; ++place) {
    append_model_sample(segment.view_block(middle_block(segment, place, places), buffer), bytes / places,
                        sample);
  }
}

}  // namespace prefixsort
