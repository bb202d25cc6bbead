#include "model/member.h"

#include <cmath>

#include "model/random.h"

namespace flood {
namespace {

/// Each storm moves in a straight line, and crosses a random point of the raster during its share of the duration.
std::vector<StormTrack> draw_storm_tracks(const Forecast& forecast) {
  RandomStream random(forecast.seed, RandomStream::Purpose::kStormTracks);
  std::vector<StormTrack> tracks;
  for (int index = 0; index < forecast.storms.count; ++index) {
    const double x_m = random.draw_uniform() * (forecast.grid.column_count - 1) * forecast.grid.cell_width_m;
    const double y_m = random.draw_uniform() * (forecast.grid.row_count - 1) * forecast.grid.cell_height_m;
    const double time_s = (index + random.draw_uniform()) / forecast.storms.count * forecast.duration_s;
    // Rejection sampling gives a uniform heading without trigonometry.
    double heading_x = 0;
    double heading_y = 0;
    double norm = 0;
    while (norm == 0 || norm > 1) {
      heading_x = 2 * random.draw_uniform() - 1;
      heading_y = 2 * random.draw_uniform() - 1;
      norm = std::sqrt(heading_x * heading_x + heading_y * heading_y);
    }
    const double velocity_x = heading_x / norm * forecast.storms.speed_m_per_s;
    const double velocity_y = heading_y / norm * forecast.storms.speed_m_per_s;
    tracks.push_back({{x_m - velocity_x * time_s, y_m - velocity_y * time_s}, velocity_x, velocity_y});
  }
  return tracks;
}

}  // namespace

Member draw_member(const Forecast& forecast, int member_index) {
  Member member{.manning_n = forecast.manning_n, .storms = draw_storm_tracks(forecast), .index = member_index};
  if (const std::vector<InitialState>& states = forecast.cycle.initial_states; !states.empty()) {
    member.initial_state = states[member_index % states.size()];
  }
  if (member_index == 0) {
    return member;
  }
  RandomStream random(forecast.seed, RandomStream::Purpose::kMember, member_index);
  member.rain_factor *= 1 + forecast.rainfall_spread * random.draw_triangular();
  member.manning_n *= 1 + forecast.roughness_spread * random.draw_triangular();
  const double max_displacement_m = forecast.storms.position_spread * forecast.storms.radius_m;
  for (StormTrack& storm : member.storms) {
    storm.start.x_m += max_displacement_m * random.draw_triangular();
    storm.start.y_m += max_displacement_m * random.draw_triangular();
  }
  member.inflow_factor *= 1 + forecast.inflow_spread * random.draw_triangular();
  return member;
}

}  // namespace flood
