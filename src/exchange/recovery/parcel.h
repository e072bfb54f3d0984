#pragma once

#include "base/spill_buffer.h"
#include "format/key_file.h"

namespace prefixsort {

// A *parcel* is a recovery file on its way to another node, and is never stored. Its keys are packed with the
// job's text model, which a stored file cannot count on, and it leaves the order out if the receiver has
// that.
// A delta (delta/segment.h) goes to its second holder in the same way.
struct ParcelPacking {
  SpillBudget& budget;
  const TextModel* model = nullptr;
  bool fold_cdx = false;
};

// A look-up unpacks a block of each layer, so a delta's are small.
constexpr KeyFileOptions kDeltaOptions{.codec = Codec::kQuick, .block_bytes = 16 << 10};

void pack_parcel(const KeyFile& recovery, bool with_order, ParcelPacking packing, File out);

// Writes the recovery file again. `order` is the parcel itself, or another recovery file of the same attempt.
// Throws kCorrupt unless the keys are those that were packed.
void unpack_parcel(const KeyFile& parcel, const KeyFile& order, ParcelPacking packing, File out);

}  // namespace prefixsort
