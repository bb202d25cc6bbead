! A rainfall-runoff model: a soil store spills into a cascade of linear reservoirs.
subroutine simulate_runoff(day_count, rain_mm, capacity_mm, reservoir_count, runoff_mm) bind(c)
  use iso_c_binding
  implicit none
  integer(c_int), value :: day_count, reservoir_count
  real(c_double), value :: capacity_mm
  real(c_double), intent(in) :: rain_mm(day_count)
  real(c_double), intent(out) :: runoff_mm(day_count)
  real(c_double), parameter :: evaporation_mm = 2, outflow_fraction = 0.4d0
  real(c_double), allocatable :: storage_mm(:)
  real(c_double) :: soil_mm, flow_mm
  integer :: day, reservoir

  if (capacity_mm <= 0) error stop 'capacity_mm must be positive'
  allocate (storage_mm(reservoir_count), source=0d0)
  soil_mm = 0
  do day = 1, day_count
    flow_mm = rain_mm(day) * min(1d0, soil_mm / capacity_mm)**1.5d0
    soil_mm = (soil_mm + rain_mm(day) - flow_mm) * exp(-evaporation_mm / capacity_mm)
    do reservoir = 1, reservoir_count
      storage_mm(reservoir) = storage_mm(reservoir) + flow_mm
      flow_mm = outflow_fraction * storage_mm(reservoir)
      storage_mm(reservoir) = storage_mm(reservoir) - flow_mm
    end do
    runoff_mm(day) = flow_mm
  end do
end subroutine
