#include "exchange/recovery/parcel.h"

namespace prefixsort {

void rewrite_key_file(const KeyFile& file, const KeyFile& order, std::shared_ptr<const KeyModel> model,
                      std::unique_ptr<Medium> out) {
  KeyFileWriter writer(std::move(out), {}, std::move(model));
  for (KeyFileCursor keys(file); keys.next();) writer.add<Padded>(keys.entry());
  for (const Section section : kSections) {
    const KeyFile& from = section == Section::kOrder ? order : file;
    for (uint64_t record = 0; record < from.records(section); ++record)
      writer.add_record(section, from.record(section, record));
  }
  writer.finish();
}

}  // namespace prefixsort
