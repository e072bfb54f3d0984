#pragma once

#include "format/key_file.h"

namespace prefixsort {

// A *parcel* is a recovery file that travels without its order, since its target has that.

// Writes the file again, with this model and with the order that `order` has.
void rewrite_key_file(const KeyFile& file, const KeyFile& order, std::shared_ptr<const KeyModel> model,
                      std::unique_ptr<Medium> out);

}  // namespace prefixsort
