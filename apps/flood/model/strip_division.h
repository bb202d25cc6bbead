// The division of a strip's rows among threads. Each range of rows repeats the work of its halo, as a tile would, so
// the new state does not depend on the division (journal/parallel-loops.md).
#pragma once

#include "model/strip_pass.h"

namespace flood {

/// Writes the strip's part of the new state, and adds to `result`. For the other parameters, see StripPass.
void advance_strip(const PatchRound& round, const Strip& strip, const Halo& overwritten, SentHalo& next_overwritten,
                   RowRing& ring, RoundResult& result);

}  // namespace flood
