#pragma once

#include "base/spill_buffer.h"
#include "format/key_file.h"

namespace prefixsort {

// A *parcel* is a recovery file on its way to another node, and is never stored. Its keys are packed with the
// job's text model, which a stored file cannot count on, and it leaves the order out if the receiver has
// that.
struct ParcelPacking {
  SpillBudget& budget;
  const TextModel* model = nullptr;
  bool fold_cdx = false;
};

void pack_parcel(const KeyFile& recovery, bool with_order, ParcelPacking packing, File out);

// Writes the recovery file again. `order` is the parcel itself, or another recovery file of the same attempt.
// Throws kCorrupt unless the keys are those that were packed.
void unpack_parcel(const KeyFile& parcel, const KeyFile& order, ParcelPacking packing, File out);

}  // namespace prefixsort
